# Bug 969: A dropped segment marked another flow's packet as dropped

**Found by:** the capture developer (a model), while checking whether merge may rely on the drops that the kernel reports ([417](417-shaper-drops-lower-rows.md)).

**How it showed:** Beside aggregates that a shaper segmented and partly dropped, only 37 of 160 delivered packets of another flow counted as forwarded. The others were `(discarded)`. With the fix of 417,
a later owner would have counted them again.

**Cause:** The drop program recognized a packet by its buffer, input interface and length. The shaper's segments pass no filter, and reuse the buffers of packets that have just left.

**Fix:** It also compares the hash of the addresses, ports and identification.

**Test:** `LiveEvidence.ADroppedSegmentMarksNoOtherPacketOfItsSize`. Without the fix, its batched case failed in two of three runs; it depends on the kernel's choice of buffers.

**Cost:** One read of 44 bytes for each packet that an output queue drops. Packets with labels or most IP options have no such hash; the rule of [979](979-dropped-copy-counts-twice.md) covers them.
