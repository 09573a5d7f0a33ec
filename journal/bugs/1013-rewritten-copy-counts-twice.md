# Bug 1013: a flooded packet counted twice if a rule rewrote its copy

**Found by:** the reviewer of the last fixes (a model), as a gap in the fix of [bug 992](992-flooded-packet-counts-twice.md). Release 0.5.0 does not have it.

**Symptom:** With a DSCP rule on a congested bridge port, a bill had up to 2,004,000 of 1,200,000 bytes, at coverage 1.

**Cause:** A drop beneath the output was certain unless `sk_buff.cloned` was set, and a write to the packet clears that.

**Fix:** Every such drop of a forwarded packet is an uncertain discard.

**Test:** `APacketThatTheQueueBeneathItsOutputRefusesIsADiscard` now requires that, and failed before the fix.

**Cost:** As in 0.5.0, a shaper beneath a bridge, bond or VLAN can lower a row by a few percent, which become `unproven_bytes`.
