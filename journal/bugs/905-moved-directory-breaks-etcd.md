# Bug 905: a revision from a moved directory broke etcd's paths

**Found.** A tester (a model) published from a copy of the directory at another path. The etcd member then failed at its next start.

**Cause.** `etcd.yaml` has the absolute paths of the directory that wrote it, and controllers installed it unchanged.

**Fix.** A controller keeps the directory that its installed file names.

**Test.** `EtcdKeepsItsPathsWhenTheDirectoryMoves` in `tests/common/revision/revision_test.cc`.

**Cost and limits.** A revision no longer changes these paths; copy the file to move them.
