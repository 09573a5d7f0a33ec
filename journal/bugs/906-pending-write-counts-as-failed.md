# Bug 906: A router dropped a large epoch after a pause

**Found by:** a tester (a model). A router was paused across two epoch ends. It dropped 270,000 records as unwritable,
although its disk was healthy.

**Cause:** The limit of 4 MiB for objects that the disk has refused also counted those whose write was still pending.

**Fix:** The limit counts a group only after its write has failed.

**Test:** `SpoolTest.MemoryLimitAppliesOnlyToFailedWrites`, which failed before the fix.

**Cost and limits:** None in memory, because a pending write held the dropped objects anyway. A failed write is not
repeated; the epoch's recovery files stay until it is uploaded or dropped.
