# Bug 211: Link and port loads did not count unreported epochs as incomplete

Found by the billing and capture testers (models). With all routers cut off for half of a period,
`incomplete_epoch_count` was 0.

**Cause.** Only the epochs with counters were counted.

**Fix.** `epoch_count` is the number of the period's ended epochs since the deployment began.

**Tests.** `TrafficRollupTest.EpochsWithoutCountersAreIncompleteOnceTheDeploymentHasBegun` failed before the fix.

**Cost and limits.** Expired epochs, and a last epoch that is still being uploaded, count as incomplete too.
