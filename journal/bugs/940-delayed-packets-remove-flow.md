# Bug 940: A few delayed packets removed most of their flow

**Found by:** a tester (a model). With an ingress shaper that held some packets for 140 ms, a bill had 72,400 of 290,000 bytes, and little of the rest was `unproven_bytes`.

**Cause:** A packet that left after it had counted as discarded got a translation record with its own key, which removed all that later routers had recorded meanwhile.

**Fix:** A delay within `path_delay_ms` needs no record, because merge allows for it. A longer one within an epoch gets a delay record. That makes the discarded parts conflict with
the later routers' parts, and merge keeps the larger. The delay is measured by the packet's buffer, because many flows have no identification.

An egress shaper on an `ifb` device made a packet pass the egress filter twice, which gave a false `capture_drop` gap. The second departure is now ignored.

**Test:** `SampledMergeTest.CountsAFlowWithDelayedPacketsExactly`, `LiveSource.ADiscardedPacketThatLeavesInItsEpochAfterTheHopDelayHasADelayRecord` and
`APacketThatLeavesThroughAnIfbCountsOnce`. All failed before the fix.

**Cost:** A new context, which a collector of 0.5.0 takes for a translation record. A delayed packet that is also translated, or that crosses an epoch boundary, can still
lower its flow (`OmitsPacketsThatFollowOneThatWasDelayedIntoTheirEpoch`). The missing bytes are then `unproven_bytes` ([411](411-translation-hides-direct-flow.md)).
So can one at an ingress router that owns the flow itself, whose forwarded and discarded parts conflict (`OmitsTheDelayedPacketsOfAFlowThatItsIngressOwns`). Adding those parts was tried, and counted packets twice
([948](948-bridge-and-port-count-twice.md)).
