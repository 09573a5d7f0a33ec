# Bug 106: SIGTERM with a full disk deleted the open epoch

**Found by:** the capture tester (a model). The router exited with 0, and all 3,000 rows of the epoch were gone.

**Cause:** The recovery files were deleted after the attempt to write the spool, whatever its result.

**Fix:** They are deleted only after a successful write, or once the objects have their results. A router that stops
before then keeps them and exits with an error.

**Test:** `test_unwritable_spool_keeps_the_open_epoch_for_the_next_process`, which failed before the fix.

**Cost and limits:** The files are in memory, so a reboot before the next start still loses the epoch.
