# Bug 979: A dropped copy marked a delivered packet as dropped

**Found by:** the capture tester (a model). Beside a full packet socket or a slow mirror port, a prefix bill had 3,727,000 of 3,000,000 bytes. The wrong mark is in 0.5.0 too. The excess was a regression of the fix of
[417](417-shaper-drops-lower-rows.md), which made merge trust the marks.

**Cause:** A copy passes no filter, and reuses the buffer of an earlier packet that has left. Without an IPv4 identification, it equals that packet in every compared field.
The same held for a shaper's segments with labels or IPv6 extension headers, which [969](969-dropped-segment-marks-other-packet.md) compared by their length only. A flooding bridge had the reverse fault: one port dropped the packet, and another delivered a clone.

**Fix:** A queue refuses a packet at once, so only the CPU's latest packet can be marked after its egress filter. The drop must be on its output interface, or be that of an uncloned buffer on an interface that has another above it.

The first version also ignored the drops of the host's own TCP segments there, which are always clones, and so counted them as lost on the link
(`AnOwnSegmentThatTheQueueBeneathItsOutputRefusesIsNotOnTheLink`).

Hashing the headers beneath the labels was built first. It passed the tests of segments, but cannot separate equal packets, and was removed.

**Test:** `LiveEvidence.ACopyThat*` (packet socket, mirror and `dup`), `APacketThatOnePortOfAFloodingBridgeDropsIsForwarded` (since replaced, see 1009) and `ADroppedSegmentWith*`. The batched case of each failed before the fix, that with labels on Debian's kernel
(104 of 160 packets). The `*RefusesIsADiscard` cases check that real drops keep their mark.

**Cost:** One store in each filter. This fix missed [1008](1008-dropped-copy-on-two-cpus.md), and removed the marks of real drops, which [1009](1009-unmarked-drops-lower-bill.md) restored as uncertain discards.
