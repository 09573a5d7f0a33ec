# Bug 710: the default size limit let small disks fill

**Found by:** the storage tester (a model).

**Symptom:** All three disks were full at two thirds of the stated limit, and nothing was saved.

**Cause:** The limit was 90% of the capacity, but the store summed file sizes without block rounding or directories.

**Fix:** The store also measures that overhead, and the default limit falls by it, though never below the size stored at
the start. Explicit limits keep their meaning, so that an upgrade deletes nothing.

**Test:** `LocalStoreTest.DefaultSizeLimitCountsTheBlocksOfSmallFiles`, which fails with the fix disabled.

**Cost:** None.

## A disk that is full at the start

The default limit was then the stored size, which the store could never exceed. While writes fail, a replica now deletes
down to 99% of its limit.

**Test:** `ExpiryTest.DiskThatIsFullAtTheStartSavesAgainWithTheDefaultLimit`, which fails with the fix disabled.

**Cost:** Such a disk fills again and again, which delays that replica's saving by up to a quarter of an epoch each time.
A lower default would avoid that, but would delete history at a start.
