# Bug 980: Heavy drops before the owner removed a flow's delivered bytes

**Found by:** the capture tester (a model). With 70% of a continuing flow dropped before its owner, a bill had 2,908,000 of 4,200,000 bytes. The rest was `unproven_bytes`. Release 0.5.0 has it too.

**Cause:** The rule for scrubbed traffic took the dropped packets, which have the highest TTL, for a first pass, and the owner's for a second one.

**Fix:** The TTLs of discarded packets no longer define the first pass. The rule cannot ask whether the drops are certain, because the next epoch's merge must repeat it without this epoch's manifests.

**Test:** `SampledMergeTest.AddsTheFewPacketsThatAnEarlierQueueDelivers`, which counted 875 of 1,000 packets before the fix.

**Cost:** If all packets of a flow wait over 100 ms before its owner, those of an epoch's first 75 ms are now unproven (`CountsAFlowOnceWhosePacketsAreAllUncertainDiscards`). Merge rules of version 3 had not been released, and keep their number.
