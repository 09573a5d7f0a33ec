# Bug 18: Billed rates added two recordings of one epoch

A known issue of release 0.5.0. If neither recording is proven misdated, an epoch has the bytes of both, and its rate was their sum.

**Cause.** An epoch always counted with its own length.

**Fix.** Totals save by how much a router's processes with traffic counted longer than the epoch, and rates include that time. Both recordings are
real traffic, so the bytes stay. The rate is their mean, and the true time of the wrong one is a gap, so the percentile does not rise.

**Test.** `TotalsTest.RateCountsTheTimeOfBothRecordingsOfAnEpoch`.

**Cost and limits.** The longest router decides, so the rates of customers at other routers are too low in those epochs. Totals whose flows
expired under 0.5.0 keep the sum. Queries still show both recordings, with `has_misdated_records`.
