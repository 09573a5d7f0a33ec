# Bug 9: A replica that had missed a fence saved the router's records

**Found by:** the history check, and reproduced by the history tester (a model): 1,025 records revised four final epochs.

**Cause:** A replica stored a batch by its own knowledge, and its peers copied it.

**Fix:** A router whose uploads were recently delayed or refused sends a batch only after two replicas have answered a probe without a refusal. One of any two holds a saved
fence.

**Test:** `FenceTest.ReplicaThatMissedTheFenceReceivesNoBatch`, which failed before the fix. The history checker no
longer excuses such records.

**Cost:** One more round trip for such uploads. Routers of 0.5.0 do not probe.
