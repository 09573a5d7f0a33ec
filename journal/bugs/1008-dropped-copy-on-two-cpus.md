# Bug 1008: A packet socket's dropped copy still counted twice on two CPUs

**Found by:** the capture reviewer (a model). With one IPv6 flow on two CPUs, a backlog in the output queue and a full packet socket, a bill had up to 2,456,000 of 2,400,000 bytes. The fix of [979](979-dropped-copy-counts-twice.md) had missed this case.

**Cause:** A CPU also dequeues the packets of other CPUs. Their copies could reuse the buffer of its own latest packet, which had left.

**Fix:** The kernel gives a packet socket's copy the type `PACKET_OUTGOING`. The drop of such a buffer marks nothing.

**Test:** The original script bills exactly 2,400,000 bytes, with no discard. `LiveEvidence.ACopyThatAFullPacketSocketDropsBehindAShaperMarksNoPacket` covers copies behind a backlog, but it also passed before the fix:
only the script has shown the race between two CPUs.

**Cost:** none.
