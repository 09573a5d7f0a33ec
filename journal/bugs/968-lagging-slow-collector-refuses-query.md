# Bug 968: A lagging collector with a slow clock refused a query as premature

Found by reading (a model), and shown in a unit test. Status 400 does not make a client ask another replica.

**Cause.** Only this replica's own objects could prove that an epoch beyond its clock had begun.

**Fix.** It reads a quorum before it refuses.

**Test.** `SlowClockTest.ALaggingReplicaRefusesOnlyAPeriodThatNoSavedObjectShowsToHaveBegun` failed before the fix.

**Cost:** A query of a future period takes a quorum read, and gets status 503 without a quorum.
