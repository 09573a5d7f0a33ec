# Bug 706: one segment that could not be opened ended a collector

**Found by:** the storage tester (a model).

**Symptom:** The collector exited with status 1 at every start while `open` of one segment failed with EIO.

**Cause:** `StoredEpoch` let disk errors escape into the scrub and copy tasks and its own constructor.

**Fix:** It records them as unreadable data, which the peers replace; see [bug
218](218-read-error-drops-records.md). The router's spool has its own fix.

**Test:** `UnreadableSegmentTest.PeersReplaceItsObjects`, which failed before the fix.

**Cost:** None beyond that of bug 218.
