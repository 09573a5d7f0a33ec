# Bug 38: A clock error that its router did not know of could overstate coverage

**Found by:** a review of the [documented limits](../documented-limits.md) (a model), by reading. The leader saw each router's offset, but only `status` used it.

**Cause:** A manifest stated only the error that the time daemon or a clock step revealed.

**Fix:** The leader sends a probe every five report intervals, and each router answers with its clock. The round trip and the router's own error bound give an interval
for the true time. If that interval is disjoint from those of most clocks for two probes in a row, the leader sends the router a bound on its error, which it states as if its time daemon had.
A delay only widens an interval, the leader's clock has one vote, and a router that does not answer has none against another.

A reviewer (a model) found that the first version told a restarted router of its predecessor's error, although the clock had been corrected (bug 1007). Its script passes now.
`ClockCheckerTest.ProcessWithACorrectedClockIsNotToldOfTheErrorOfItsPredecessor` failed before the readings were tied to the process.

**Rejected:** The offset in `status` includes the delay of a report and of packet processing, so it would give gaps under load. A comparison with the leader alone would give every router a gap
when the leader's clock is wrong. Delaying uploads by the error, as for a known one, would stop them for hours.

**Tests:** `ClockCheckerTest.*` and `RouterTest.StatesAMeasuredClockErrorAndUploadsOnTime`. They test new code, so they were not run without it. Every simulation fails if a router is told of an error although no clock has stepped, and
`KeepsSavedDataAndRecoversFromClockSteps` requires that some router is. In the reviewer's script on real processes, a router whose clock was an hour ahead without its knowledge logged a measured error of 3,600.05 s.

**Cost:** Two new protocol fields, and two small messages per router every 5 s. The leader and the router must be upgraded. A router with a measured error of half an epoch or more has only `unproven_bytes`, as with a
known one. If most clocks share an error, the gaps name the routers whose clocks are right.

**Open:** An offset goes unnoticed for its first 15 s, without a leader, and if it is below two `clock_error_ms` plus the round trips. For the last case no fix exists: a right clock with other one-way delays gives the same
readings. `ClockCheckerTest.RouterIsToldOfAnErrorWithinTheRoundTripTime` shows it as an expected failure.
