# Bug 207: a collector accepted another shard's data directory

**Found by:** the storage tester (a model).

**Symptom:** Its peers copied the objects, and 996 flows had 1,481 rows for good.

**Cause:** A data directory had no identity.

**Fix:** The first start writes the shard and `shard_seed` to `identity/`, and a start with other values exits with
status 2. The tester's script waits for that collector to become healthy, so it no longer applies.

**Test:** `tests/cluster/test_data_directory.py`, which fails on release 0.5.0.

**Cost:** A directory cannot move to a deployment with another `shard_seed` unless `identity/` is removed.

**Limits and rejected designs:** A directory or backup that only 0.5.0 has used has no identity, and is accepted by the
first collector that opens it.
