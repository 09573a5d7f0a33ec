# Bug 612: a forced revision removed the hash key in force

**Found.** The configuration tester (a model) published a directory from before a rotation and restarted a router, which then recorded nothing.

**Cause.** A revision replaced `hash.keys` unchecked.

**Fix.** A router adds a revision's keys to its own. It also reports them, encrypted for its certificate, and `publish` adds those that two routers report to the directory, so that new routers get them.

**Test.** `NodeKeepsRevocationsAndHashKeysThatARevisionLacks` and `DirectoryRecoversRevocationsAndHashKeysFromReports` in `tests/common/revision/revision_test.cc`. With release 0.5.0, the router loses its key in the test of all restores in `tests/cluster/test_restores.py`.

**Cost and limits.** One public-key encryption per router report. `publish` refuses a directory in which an active router's key is revoked, because it would encrypt the hash keys for that key.
