# Bug 974: `MemoryHigh` makes a collector refuse a large merge (open)

**Found by:** the reviewer of the storage fixes (a model), by reading. It was not run, and no test shows it yet.

**Cause:** The fix of bug 26 compares a merge with `read_memory_limit_bytes`, which also reads `memory.high`. That limit throttles a process and never ends it.

**Fix:** None yet. The merge should use only the hard limits.

**Cost:** None, because nothing was changed.

The same reviewer noted that a replica logs nothing while it exceeds its size limit beside a down peer, and that the merge's error does not ask for a restart.
