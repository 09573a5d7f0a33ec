# Bug 982: Closing did not await a drained router's port counts

Found by reading (a model), and confirmed by a unit test.

**Cause.** A drained and stopped router was excused once it was fenced, because it has no flows to deliver. Its ports still count, and a
process that starts while it is cut off spools those counts. Only the period's last epoch was checked for them, so a port whose
registration ended earlier passed, as did a returned router that had uploaded only its newest epochs.

**Fix.** If a router lacks the end of an epoch in which one of its ports is registered, it must have finished its uploads or be retired.

**Tests.** `StoppedRouterClosingTest.AwaitsThePortCountsOfADrainedRouter` failed before the fix. `AwaitsThePortCountsOfTheEpochInWhichADrainedRouterStopped`
has the input that an earlier version of `AwaitsNoPortCountsOutsideTheRegistrationsOfADrainedRouter` showed to be accepted before the fix.

**Cost:** A drained router that is stopped for good before its ports are withdrawn must be retired before that period can be closed.
