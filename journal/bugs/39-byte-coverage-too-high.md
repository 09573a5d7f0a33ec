# Bug 39: A bill's byte coverage was too high

Found by an earlier review, as a known issue, and reproduced by the billing tester (a model). With a surge while an edge
router was down, `byte_coverage` stated 0.80 where 0.39 was held.

**Cause.** An unmeasured epoch was assumed to be no busier than the busiest one.

**Fix.** Nothing bounds such an epoch's bytes, so the figure is empty, as it is for a query. `partial_byte_coverage` and
`unmeasured_epoch_count` state what is known.

**Tests.** `BillingTest.StatesNoByteCoverageIfOneEpochIsUnmeasured` replaces the test that asserted the assumption, with
the same workload.

**Cost and limits.** One restart of an edge router empties `byte_coverage`, and the table's `coverage`, for the whole
month.

The original script passes with the fix.
