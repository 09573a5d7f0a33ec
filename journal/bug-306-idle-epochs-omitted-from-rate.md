# Bug 306: A bursty customer's rate omitted its idle epochs

Found by the billing tester (a model). While all routers stated a clock error, a customer with traffic in one of five
epochs was billed five times its rate.

**Cause.** With `expected_coverage` 0, an epoch counted as recorded only if that customer had bytes in it.

**Fix.** The decision is made per epoch: it is recorded if it has coverage or any flow. An epoch without either counts
in the rate's time if a router process ran in it, which totals now save.

**Tests.** `TotalsTest.RateIncludesEpochsWithOnlyOtherTraffic` and `RateIncludesEpochsInWhichRoutersSawNoTraffic` failed
before the fix.

**Cost and limits.** One more field in the totals, and every shard parses the manifests for it. Totals of 0.5.0 lack the
field, so an epoch of theirs without coverage and without any flow in the whole network is still left out of the rate.

The original script passes with the fix.

## Totals of 0.5.0

They state `object_count`. An epoch with more than two objects had more than a routing history and a version, so it now counts in the rate's time. A first
attempt forgot the version, as the tester of these fixes (a model) read, and lowered the rates around every outage. Fences or further versions
can still do that. The epoch still counts in `missing_epoch_count`.

Test: `TotalsTest.RateIncludesIdleEpochsWhoseTotalsAnEarlierReleaseSaved`.
