# Bug 604: a vanished access list undid revocations for outgoing connections

**Found.** The operations tester (a model) removed `access.toml` on a running collector. It then sent `api.token` to a server with a revoked key.

**Cause.** `HttpClient` read the file at each connection, and an absent file is an empty list. Only the listeners remembered revocations, each for itself.

**Fix.** All `AccessListWatcher` objects of one path share one state for the life of the process, and `HttpClient` uses one. A node that restarts without the file also gets the revocations of the current revision back.

**Test.** `WatchersShareRevocationsWhileTheFileIsInvalidOrAbsent` in `tests/common/revision/revision_test.cc`. `test_outgoing_connections_keep_the_revocations_of_a_broken_access_list` in `tests/cluster/test_restores.py` fails with release 0.5.0.

**Cost and limits.** None. A node that starts without the file knows no revocation until a collector has sent the revision.
