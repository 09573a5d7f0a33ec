# Bug 996: A collector with a fast clock called an epoch final too early

Found by the history tester (a model). A collector whose clock was an hour ahead stated `is_final` for an epoch that had 31 of its 100 records,
two epochs after its end.

**Cause.** The 10 epochs after which no manifest is awaited were counted on the collector's own clock.

**Fix.** The clocks of two replicas must have passed them. Background work still follows the own clock, because one slow peer would otherwise make it
read a long period for each report.

**Test.** `PeriodTest.OneFastClockMakesNoEpochFinal`. It uses the fix's interface, so only the tester's script has failed without the fix. That script now passes.

**Cost:** While the only reachable peer's clock is behind, an epoch that lacks a manifest becomes final that much later.
