# Bug 108: A fence lapsed without a leader

**Found by:** the history tester (a model). From the third epoch without a leader, a third of all flows was saved twice.

**Cause:** Only the leader renewed fences, while the version that had moved the ranges stayed in force.

**Fix and cost:** Collectors write the fences; see [921](bug-921-fence-on-one-shard.md).

**Test:** `ControllerTest.FenceLastsWithoutLeader`, which failed before the fix.
