# Bug 28: Short leader terms kept a router fenced

**Found by:** an earlier known issue, reproduced by the history tester (a model). A returned router was still fenced
after nine epochs with controller restarts.

**Cause:** Each new leader assumed that its predecessor had just renewed the fence for two epochs.

**Fix and cost:** No fence is written ahead of its epoch, and a version ends it; see [921](921-fence-on-one-shard.md).

**Test:** `ControllerTest.FenceEndsAlthoughTheLeaderChangesInEveryEpoch`, which failed before the fix.

**Failed attempt:** Collectors reported each router's last saved fence to the leader. A former leader could still upload queued
renewals later.
