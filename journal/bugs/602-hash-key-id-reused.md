# Bug 602: two hash keys got one id

**Found.** The history and operations testers (models) ran `rotate-key` in a directory from before a rotation. After a router's restart, a quarter of the flows was missed and a quarter recorded twice.

**Cause.** The id was the directory's last one plus 1, and routers installed whatever bytes a revision had for it.

**Fix.** `rotate-key` chooses an id above those of the newest version and the request in etcd, and those that the routers report to the collectors. It takes the routers' keys into the directory, so copying the files is safe. If some router's keys are unknown, the id is the Unix time. A router refuses a revision with other bytes for an id that it holds. `publish` compares the directory's keys with the reported ones, takes the routers' key, and asks for another rotation.

**Test.** `SecondHashKeyWithTheSameIdIsRefused` and `RotationInARestoredDirectoryKeepsTheRoutersKeysAndChoosesAnUnusedId` in `tests/common/revision/revision_test.cc`, and `tests/cluster/test_restores.py`. `test_restored_directory_does_not_reuse_a_hash_key_id` there fails with release 0.5.0, and `test_rotation_after_restoring_the_directory_and_etcd_keeps_the_routers_keys` with the first fix alone.

**Check values.** Reports and versions also have a check value of each key, in case two keys get one id all the same. A running router keeps the key in force, a restarted one refuses another, and the leader rotates once all routers hold the same key. The tests are two `HashKeyTest` cases and `ControllerRestoreTest.RotatesOnlyToAKeyOnWhichAllRoutersAgreeEvenIfItsIdIsInUse`, which failed before the fix.

**Cost and limits.** `rotate-key` asks the collectors first, which takes up to 6 s if most are cut off. Three more protocol fields. A router that restarts with the other key has a gap until the rotation. Manifests name keys by id, so a router that misses a rotation between two keys with one id gets no `hash_key` gap.
