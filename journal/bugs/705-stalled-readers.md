# Bug 705: clients that stopped reading blocked a shutdown and large aggregations

**Found.** The query and answers testers (models) piped results into a program that did not read them.

**Cause.** The server waited for every authenticated request, whose writes time out after 300 s. An aggregation holds one of two slots while it writes.

**Fix.** A stopping server cancels requests after 3 s. A query that waits for a slot gets status 503 if as many writes as there are slots have been blocked for 2 s, so its client moves on. A plain timeout was rejected, because it would refuse queries on a cluster that is only busy.

**Test.** `ShutdownCancelsARunningStream` in `tests/common/api/server_test.cc`, and `tests/collector/query/query_limits_test.cc`.

**Cost and limits.** The 3 s also apply when a revision moves the API's address. Stalled readers on every collector of a shard cause status 503 until they read or time out.

`QueryLimitsTest.QueryWaitsUnlessStalledReadersHoldAllSlots` failed with the check for blocked writes removed.
