# Bug 970: A slow server clock dated a fence too early

**Found by:** a tester with a history checker (a model). With one collector 2.5 epochs behind, 67 of 100 flows were left in the epoch before a fence.
With the leader 0.6 epochs behind, 90 were left in the first fenced epoch.

**Cause:** Each dated the takeover by its own clock, so a fence refused records of a time in which no other router had the ranges.

**Fix:** No takeover precedes its version's cutover. The leader adds the routers' clock offsets before it states that they held a version for a whole epoch.

**Tests:** `FenceTrackerTest.SlowClockCompletesNoFenceBeforeTheCutover` and `ControllerTest.SlowLeaderClockRefusesNoBatchesOfTheEpochInWhichTheRangesMoved`.
Both fail with the fix reverted.

**Cost:** While one router's clock is far ahead, a fence refuses nothing in its first epoch.

**Open,** by reading: a leader that is more than an epoch behind, or a slow collector while the version's delivery is late, can still date the takeover too early.
`LeaderClockOverAnEpochBehindRefusesNoBatchesBeforeTheRangesMoved` shows the first case as an expected failure.
