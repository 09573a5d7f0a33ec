# Bug 710: the default size limit let small disks fill

**Found by:** the storage tester (a model).

**Symptom:** All three disks were full at two thirds of the stated limit, and nothing was saved.

**Cause:** The limit was 90% of the capacity, but the store summed file sizes without block rounding or directories.

**Fix:** The store also measures that overhead, and the default limit falls by it, though never below the size stored at
the start. Explicit limits keep their meaning, so that an upgrade deletes nothing.

**Test:** `LocalStoreTest.DefaultSizeLimitCountsTheBlocksOfSmallFiles`, which fails with the fix disabled.

**Cost:** None.

**Limits and rejected designs:** A disk that is already full at the start needs an explicit limit.
