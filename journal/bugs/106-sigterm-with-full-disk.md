# Bug 106: SIGTERM with a full disk deleted the open epoch

**Found by:** the capture tester (a model). The router exited with 0, and all 3,000 rows of the epoch were gone.

**Cause:** The recovery files were deleted after the attempt to write the spool, whatever its result.

**Fix:** They are deleted only after a successful write, or once the objects have their results. A router that stops
before then uploads them first. If that fails too, it keeps the files and exits with an error.

**Tests:** `test_unwritable_spool_keeps_the_open_epoch_for_the_next_process`, which failed before the first part, and
`test_router_with_unwritable_data_uploads_before_it_exits_and_restarts`.

**Cost:** Such a stop takes up to 5 s. With neither a disk nor a collector, only memory can hold the epoch, so
nothing can save it from a reboot.
`test_stopped_router_leaves_no_epoch_in_memory` is expected to fail.
