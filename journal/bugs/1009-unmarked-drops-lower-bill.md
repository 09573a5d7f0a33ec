# Bug 1009: Real drops lost their mark, and were in no row

**Found by:** the capture reviewer (a model). Of 1,200,000 bytes, a bill had 333,000 with a packet socket on a bridge above a shaper, and 481,000 with `pfifo_head_drop`. Release 0.5.0 billed 1,153,000 and 1,181,000.
This was a regression of the fix of [979](979-dropped-copy-counts-twice.md).

**Cause:** That fix ignored each drop that might be of a copy. The packet then counted as forwarded, to an owner that never received it.

**Fix:** Such a drop has its own mark, and is an uncertain discard, as all were in 0.5.0. Merge adds it only if it can prove that no other router counted the packet. Three kinds of drop still mark nothing: a packet socket's copy,
a drop on an interface that cannot be beneath the output, and a possible segment that only its length matches.

The first version had one mark for both cases, and so recorded a NAT translation for each head drop, which `RandomForwarding` rejected (seed 6). Only a clone gets that record now.

**Test:** `LiveEvidence.ACloneThatTheQueueBeneathItsOutputRefusesIsAnUncertainDiscard` and `APacketThatTheQueueDropsFromItsHeadIsAnUncertainDiscard`, which failed before the fix. In two runs each, the original script billed 1,150,000 and 1,164,000 bytes
with the socket (the rest is unproven), and 1,180,000 and 1,200,000 with the head drops. The scripts of 979 stay exact.

`APacketThatOnePortOfAFloodingBridgeDropsIsForwarded` expected no mark for a clone beneath the output, which is this bug. `APacketThatOnePortOfAFloodingBridgeDropsIsNoCertainDiscard` replaces it.

**Cost:** One more store in each filter, and these drops take the process's slower path. A flooding bridge with a congested port can lower a row again: the script of [992](992-flooded-packet-counts-twice.md) billed 1,197,000 and 1,199,000 of 1,200,000 bytes (0.5.0: 1,198,000).

**Still open:** The drops of a shaper on an egress `ifb` have no mark, because the redirection clones the packet into a buffer that has passed no filter (`APacketThatTheQueueOfAnEgressIfbRefusesIsADiscard`, expected to fail).
The reviewer measured the same before the fix of 979. No fix was attempted.

**Review:** A reviewer (a model) found `APacketThatOnePortOfAFloodingBridgeDropsIsNoCertainDiscard` less strict than the test that it replaces, which allowed no discard at all.
That test was right for its scenario, but the router cannot tell that from a real drop. The weaker test stays, and the README lists the effect under 417.
