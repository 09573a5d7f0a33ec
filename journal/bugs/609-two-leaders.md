# Bug 609: two controllers led after etcd lost its data

**Found.** The operations tester (a model) restarted all etcd members empty. Two controllers then stated that they led.

**Cause.** The leader compared only the creation revision of the leader key, and revisions start again in an empty etcd.

**Fix.** Every transaction of a leader also compares the key's lease.

**Test.** `TermEndsWhenEtcdLosesItsDataAndRepeatsTheRevision` in `tests/controller/rollout/control_store_test.cc`.

**Cost and limits.** None.
