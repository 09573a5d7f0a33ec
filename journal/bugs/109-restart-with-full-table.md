# Bug 109: A router that restarted with a full table was unreachable

**Found by:** the history tester (a model). The controller discarded every report for the rest of the epoch.

**Cause:** Without any remaining budget, the router reports a retained share of 0, which the controller took for invalid.

**Fix:** It accepts 0, and forecasts that table as full.

**Test:** `ControllerTest.RouterWithoutRemainingBudgetStaysActive`.

With the fix reverted, the test fails.

**Cost:** None.
