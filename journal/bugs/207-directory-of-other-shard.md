# Bug 207: a collector accepted another shard's data directory

**Found by:** the storage tester (a model).

**Symptom:** Its peers copied the objects, and 996 flows had 1,481 rows for good.

**Cause:** A data directory had no identity.

**Fix:** The first start writes the shard and `shard_seed` to `identity/`, and a start with other values exits with
status 2. The tester's script waits for that collector to become healthy, so it no longer applies.

**Test:** `tests/cluster/test_data_directory.py`, which fails on release 0.5.0.

**Cost:** A directory cannot move to a deployment with another `shard_seed` unless `identity/` is removed.

## Directories of 0.5.0

They have no mark, and a start with a wrong index even gave them the wrong one. Each batch names its shard, so the first
start now reads the newest epoch with batches, and marks the directory only if one of them is of its shard.

**Test:** Both cases of `DirectoryIdentityTest`, which fail with the fix disabled.

## Directories of 0.5.0 from another deployment

**Fix:** A directory's `revision` file has its deployment's `shard_seed`. A start with another one exits with status 2, unless the file is damaged.

**Test:** `StoredRevisionTest.RevealsAnotherDeploymentUnlessItIsDamaged`, which fails with the fix disabled.

**Cost:** Moving a directory to another `shard_seed` also takes removing `revision`.

**Still open:** If that deployment never published a revision, nothing in its directory names it, so it looks like a backup from another
period. It adds that network's flows, but counts none twice. `DirectoryIdentityTest.UnmarkedDirectoryIsAcceptedByAnotherDeployment` expects the failure.

**Rejected on paper:** Hashing stored flows with this deployment's `shard_seed` reveals nothing with one shard. Comparing hash key ids or router
counts would refuse a deployment's own directory after a rotation or an added router.

**Review:** The operator tester (a model) confirmed by reading that the script no longer applies, and that the tests are as strict for its trigger.
