# Bug 312: An unrelated registration erased the coverage of saved bills

Found by the billing tester (a model). After one shard's flows had expired, a backdated new customer turned another
customer's `min_coverage` from 1 to 0.

**Cause.** The other shard recomputed its totals with the coverage of a query, which is 0 once any shard has deleted the
epoch.

**Fix.** If the epoch has no report and its objects are unchanged, new totals keep the saved coverage.

**Tests.** `TotalsTest.ARegistrationKeepsTheCoverageOfAnEpochWithoutAReport` failed before the fix.

**Cost and limits.** One more read of the day's totals for each such epoch.

The original script passes with the fix.
