# Bug 112: A router stayed drained after its retirement was undone

**Found by:** the configuration tester (a model), with the documented procedure.

**Cause:** The drain request from before the retirement stayed in etcd.

**Fix:** The leader deletes the drain requests of retired routers.

**Test:** `ControllerTest.RetirementEndsADrainRequest`, which failed before the fix.

**Cost:** One deletion in etcd for each retired router that was drained.
