# Bug 111: A backward clock step deleted the spool

**Found by:** the durability tester (a model). A router's clock stepped back by seven epochs while the collectors were
down. It dropped four correctly dated epochs.

**Cause:** The uploader dropped every epoch that its clock approached, on the assumption that the earlier reading was
the wrong one.

**Fix:** Replicas state in their reply that an epoch has not begun. The uploader drops an epoch only if two of them
do.

**Test:** `SpoolTest.BackwardStepOfTheRouterClockDropsNothing`, which failed before the fix.

**Cost:** `UploadReply` has a new field. Without such replies, a future epoch is uploaded when it arrives,
and then has two recordings and a `clock_error` gap. If the router and two collectors wrongly step back together, the
spooled epochs are still not uploaded. Every clock then reads as it would after the correction of clocks that ran ahead, where
saving those epochs would add their traffic to the wrong period. No node can tell the two cases apart.

So the router now keeps such files in the directory `misdated`, from which an operator can return them to the spool. The directory has a
[size limit](977-misdated-directory.md). `SpoolTest.BackwardStepOfAllClocksDropsNothing` expects the automatic upload to fail, and requires that a returned file is saved.

## Closed

With [admitted time](../admitted-time.md), a step back dates nothing, so no spooled epoch is in doubt. The directory `misdated` and the rule for dropping an epoch are gone.

**Test:** `ClockStepTest.ABackwardStepOfAllClocksDropsNoSpooledEpoch`, the former expected failure's scenario.
