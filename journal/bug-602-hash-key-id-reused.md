# Bug 602: two hash keys got one id

**Found.** The history and operations testers (models) ran `rotate-key` in a directory from before a rotation. After a router's restart, a quarter of the flows was missed and a quarter recorded twice.

**Cause.** The id was the directory's last one plus 1, and routers installed whatever bytes a revision had for it.

**Fix.** `rotate-key` chooses an id above those of the newest version and the request in etcd, and those that the routers report to the collectors. It takes the routers' keys into the directory, so copying the files is safe. If some router's keys are unknown, the id is the Unix time. A router refuses a revision with other bytes for an id that it holds. `publish` compares the directory's keys with the reported ones, takes the routers' key, and asks for another rotation.

**Test.** `SecondHashKeyWithTheSameIdIsRefused` and `RotationInARestoredDirectoryKeepsTheRoutersKeysAndChoosesAnUnusedId` in `tests/common/revision/revision_test.cc`, and `tests/cluster/test_restores.py`.

**Cost and limits.** Versions and manifests still name keys by id. `rotate-key` asks the collectors first, which takes up to 6 s if most are cut off.
