# Bug 416: TCP counted twice with `rx-gro-list` and transit NAT

**Found by:** the capture tester (a model). A bill of 7.47 MB became 9.30 to 10.09 MB.

**Cause:** With that offload, the kernel lowers the TTL of only an aggregate's first segment. The others reached the next router with a higher TTL than the translation record had.

**Fix:** The translation record of an aggregate has the TTL with which it arrived.

**Test:** `LiveSource.TheTranslationRecordOfAnAggregateHasTheReceivedTtl`, which failed before the fix.

**Limit:** The offload still breaks the assumption that each router lowers the TTL, so two routers that record one flow during a change of versions can both count it.

**Cost:** None.
