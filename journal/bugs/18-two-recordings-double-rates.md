# Bug 18: Billed rates added two recordings of one epoch

A known issue of release 0.5.0. If neither recording is proven misdated, an epoch has the bytes of both, and its rate was their sum.

**Cause.** An epoch always counted with its own length.

**Fix.** Both recordings are real traffic, so the bytes stay, and the rate has their mean. The true time of the wrong one is a gap, so the
percentile does not rise. The first fix added time for all customers; [bug 967](967-second-recording-lowers-all-rates.md) replaced it.

**Test.** `TotalsTest.RateCountsTheTimeOfBothRecordingsOfAnEpoch`.

**Cost:** See bug 967. Queries still show both recordings, with `has_misdated_records`.

**Still open.** Totals whose flows expired under 0.5.0 keep the sum. No fix exists: only the deleted manifests told how long each router
counted. `TotalsTest.RateHasTheMeanOfTwoRecordingsWhoseTotalsAnEarlierReleaseSaved` shows it as an expected failure.

By reading release 0.5.0, such an epoch had a `clock_error` gap, so its bill has `min_coverage` 0. That does not identify it: a transit router that
recorded twice and one with a wrong hash key give the same coverage figures, and only the first one's bytes must be halved. Nor do the totals say
which bytes that router recorded.
