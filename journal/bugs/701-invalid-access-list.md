# Bug 701: an invalid access list ended controllers and failed queries

**Found.** The operations tester (a model) and the code reviewer (a model) truncated `access.toml` under running nodes. A controller exited within 60 s, and a collector failed every request that needed another shard.

**Cause.** `HttpClient` parsed the file at each connection and threw `InputError`, which its callers take for an error of the request.

**Fix.** That of bug 604: outgoing connections use the process's one view of the list.

**Test.** `WatchersShareRevocationsWhileTheFileIsInvalidOrAbsent` in `tests/common/revision/revision_test.cc`. `test_outgoing_connections_keep_the_revocations_of_a_broken_access_list` in `tests/cluster/test_restores.py` fails with release 0.5.0.

**Cost and limits.** None. A node still does not start with an invalid file, as documented.
