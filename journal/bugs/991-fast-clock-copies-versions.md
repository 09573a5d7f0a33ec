# Bug 991: a collector with a fast clock copied versions and fences into future epochs

**Found by:** a model, by reading. A unit test confirmed that the other replicas store those objects.

**Symptom:** By reading: when those epochs began, `/v1/versions` listed versions that were no longer in force, and a missing router's gap could be
`fenced` instead of `no_manifest`. No record was refused, because replicas ignore a fence that arrived too early.

**Cause:** Each collector dated its copies by its own clock, and copies between replicas are not checked against the receiver's.

**Fix:** A replica writes a version or a fence only once a peer's clock has reached the epoch, as for a router's upload. It logs a warning and tries again.

**Test:** `ClockStepTest.AVersionOrFenceIsCopiedOnlyIntoAnEpochThatASecondClockHasReached`, which failed before the fix.

**Cost:** Beside one replica that is down and one whose clock is over an epoch behind, the open epoch gets no copies. No record is saved then either.

Two fast clocks still confirm each other. They are a majority, which no replica can tell from one slow clock.
