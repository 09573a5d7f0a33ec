# Bug 992: A packet counted twice if one port of a flooding bridge dropped it

**Found by:** the capture tester (a model). A bill had 1,932,000 of 1,200,000 bytes. This was a regression of the fix of [417](417-shaper-drops-lower-rows.md).

**Cause:** The bridge gave the buffer itself to a port whose queue was full, and a clone to the neighbor. Merge added the certain drop to the owner's record.

**Fix:** That of [979](979-dropped-copy-counts-twice.md): the drop of a cloned buffer beneath the output interface is no certain discard. It marked nothing at first, and is an uncertain discard since [1009](1009-unmarked-drops-lower-bill.md).

**Test:** `LiveEvidence.APacketThatOnePortOfAFloodingBridgeDropsIsNoCertainDiscard`. Its predecessor, which expected no mark, failed before the fix. The original script passes.

**Cost:** An uncertain discard can lower the flow's row, as in 0.5.0.
