# Bug 2: A version kept an overlap with an unreachable router

**Found by:** the testbed's oracle, and reproduced by the history tester (a model): 402 of 1,201 flows were recorded twice under
one version.

**Cause:** The planner kept the overlap on purpose, because the router might be down. Three checkers exempted it.

**Fix:** The reachable owner loses the hashes. Of two unreachable owners, the downstream one loses them in the new version, and
the rollout does not wait for it. The three exemptions are gone.

**Test:** `OnlinePlanner.RemovesAnOverlapEvenIfItsOwnersAreUnreachable`, which replaces a test that asserted the overlap.

**Cost:** If the unreachable router is down, those hashes are an explicit gap until it returns or is fenced.

With the planner's part of the fix reverted, the test fails.
