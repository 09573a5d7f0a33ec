# Bug 974: `MemoryHigh` made a collector refuse a large merge

**Found by:** the reviewer of the storage fixes (a model), by reading. It was a regression of the fix of bug 26, and was never released.

**Cause:** A merge was compared with `read_memory_limit_bytes`, which also reads `memory.high`. That limit throttles a process and never ends it.

**Fix:** A merge uses only the host's memory and the hard limits. Queries, index runs and pending uploads still keep below `memory.high`.

**Test:** `MemoryLimitTest.HardLimitOmitsTheThrottlingThreshold`. It shows both values for the same files, the first of which the merge used before.
No collector ran under `memory.high`, because the test machine has the memory controller of cgroup version 1.

**Cost:** None.

The same reviewer noted that the merge's error did not ask for a restart, and that a replica logged nothing while it exceeded its size limit beside a down
peer. Both are changed. `ExpiryTest.SizeLimitWarnsOnceOfAnEpochThatADownReplicaLacks` failed before.
