# Bug 714: A router could not restart on a full disk

**Found by:** the configuration tester (a model). The router exited with "cannot write stop-record".

**Cause:** The failed write of that file was fatal.

**Fix:** The file goes to the recovery directory instead, so the record budget still holds across restarts.

**Test:** `test_router_with_unwritable_data_uploads_before_it_exits_and_restarts`.

**Limit:** If the tmpfs is unusable too, a restart within one epoch can exceed that epoch's budget. The router logs that.

The test fails on the programs of 0.5.0, but already at its stop, before the restart.

**Cost:** None.
