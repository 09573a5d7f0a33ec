# Bug 948: Packets counted twice if a bridge and its port were both captured

**Found by:** the reviewer of the capture fixes (a model). A bill had 70,000 of 50,000 bytes with a router of 0.5.0, and 53,040 of 40,800 for fragmented GRE with a new one.

**Cause:** The first fix of [417](417-shaper-drops-lower-rows.md) added the forwarded and the discarded part of one process. Release 0.5.0 has both for one packet.

**Fix:** The rule first excluded only packets from outside. It now needs a manifest with `discards`, which no release up to 0.5.0 writes.

**Test:** `SampledMergeTest.CountsAPacketOnceThatAnOldRouterReceivesOnABridgeAndItsPort` and `CountsAPacketOnceThatEntersOnABridgeAndItsPort`.

A reviewer (a model) also found that a packet had no record if the captured port of a captured bridge dropped it. It is now a discard (`LiveEvidence.APacketThatTheCapturedPortOfACapturedBridgeDropsIsADiscard`).

The tests of the old router and of the dropping port fail with their fixes disabled; only packets without a compact record had the second fault. The reviewer's script passes with a router of 0.5.0.

**Cost:** Records of 0.5.0, and of an epoch with a crash, keep bug 417: their missing bytes are `unproven_bytes`.
