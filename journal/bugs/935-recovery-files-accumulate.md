# Bug 935: Recovery files accumulated

**Found by:** the tester of the capture fixes (a model). With a full disk and no collectors, the tmpfs grew from 0.6 to 2.2 MiB
in 12 epochs.

**Cause:** The fix of [106](106-sigterm-with-full-disk.md) kept all files of each epoch that was not spooled. The limit of
4 MiB on such epochs counted only their objects, and not the meter file.

**Fix:** The meter file is deleted once the epoch is encoded. The limit counts one more page per object, for the remaining files.

**Test:** `RouterTest.UnspooledEpochsKeepOnlyTheirObjectsInTheRecoveryDirectory`, which failed before the fix.

**Cost:** Fewer unspooled epochs fit into the 4 MiB.
