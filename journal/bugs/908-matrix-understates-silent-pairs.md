# Bug 908: The matrix understated pairs of silent routers

Found by a tester (a model). Two adjacent routers were cut off for three of four epochs, and their pair had a quarter of its flows.

**Cause.** Every pair was divided by the time of the router that counted longest.

**Fix.** A pair's mean omits the epochs in which both ends were silent and no router between them sampled it. The new column
`incomplete_epoch_count` counts the epochs with a silent end.

**Test.** `TrafficMatrixTest.OmitsTheEpochsInWhichNoRouterCouldSampleAPair`.

**Cost and limits.** Traffic rollups have a new version. A pair that no epoch of the period sampled still has no row.
