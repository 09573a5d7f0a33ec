# Bug 970: A slow server clock dated a fence too early

**Found by:** a tester with a history checker (a model). With one collector 2.5 epochs behind, 67 of 100 flows were left in the epoch before a fence.
With the leader 0.6 epochs behind, 90 were left in the first fenced epoch.

**Cause:** Each dated the takeover by its own clock, so a fence refused records of a time in which no other router had the ranges.

**Fix:** No takeover precedes its version's cutover. The leader adds the routers' clock offsets before it states that they held a version for a whole epoch.

**Tests:** `FenceTrackerTest.SlowClockCompletesNoFenceBeforeTheCutover` and `ControllerTest.SlowLeaderClockRefusesNoBatchesOfTheEpochInWhichTheRangesMoved`.
Both fail with the fix reverted.

**Cost:** While one router's clock is far ahead, a fence refuses nothing in its first epoch.

## Greater offsets and late rollouts

Two cases remained. A leader that was more than an epoch behind stated the deactivation time by its own clock. A slow collector replaced the
leader's time with its own earlier reading, because it keeps the least one.

**Fix:** The leader adds the routers' greatest offset to every deactivation time. A collector dates what it learns no earlier than the leader's
status or the newest version's commit, so one right clock suffices. If it has been cut off for an epoch and then finds another oldest version, it forgets the
former takeovers, because the router may have returned in between.

**Tests:** `ControllerTest.LeaderClockOverAnEpochBehindRefusesNoBatchesBeforeTheRangesMoved`, `VersionServiceTest.SlowClockDatesNoTakeoverBeforeTheEndOfALateRollout` and
`SavesNoLateFenceForAnEpochWithAVersionThatItHasMissed`. All failed before the fix.

**Cost:** While the leader's clock is ahead, a restarted collector's fences may refuse nothing.
