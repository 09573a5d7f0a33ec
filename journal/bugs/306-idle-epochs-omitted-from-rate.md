# Bug 306: A bursty customer's rate omitted its idle epochs

Found by the billing tester (a model). While all routers stated a clock error, a customer with traffic in one of five
epochs was billed five times its rate.

**Cause.** With `expected_coverage` 0, an epoch counted as recorded only if that customer had bytes in it.

**Fix.** The decision is made per epoch: it is recorded if it has coverage or any flow. An epoch without either counts
in the rate's time if a router process ran in it, which totals now save.

**Tests.** `TotalsTest.RateIncludesEpochsWithOnlyOtherTraffic` and `RateIncludesEpochsInWhichRoutersSawNoTraffic` failed
before the fix.

**Cost:** One more field in the totals, and every shard parses the manifests for it. Totals of 0.5.0 lack the
field, so an epoch of theirs without coverage and without any flow in the whole network is still left out of the rate.

The original script passes with the fix.

## Totals of 0.5.0

This case is open. They state only `object_count`, and two attempts took a high count for a running router. Both lowered the rates around every
outage ([bug 950](950-upgrade-lowers-rates.md)), and were removed.

No fix exists once the flows have expired. An idle epoch with one manifest per router and an outage with one fence per router have equal
totals, apart from a hash. An outage is far more common than a wholly idle network without coverage, so the epoch stays out of the rate, as
under 0.5.0. It counts in `missing_epoch_count`, and its interval is partial.

`TotalsTest.RateIncludesIdleEpochsWhoseTotalsAnEarlierReleaseSaved` shows it as an expected failure.
