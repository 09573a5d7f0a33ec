# Bug 411: A flow had no row if a translated flow got its key

**Found by:** the capture tester (a model). A host pinged 60 backends and their virtual addresses. About half of the direct flows had no row, at coverage 1.

**Cause:** A translation record removed every later part of its key, and merge omitted a row whose parts were all removed.

**Fix:** If the removed parts have more distinct packets than the translation records, their bytes are `unproven_bytes`, and the flow has a row. Counting the
difference was rejected by reasoning: it is too high whenever a translation record is incomplete.

**Test:** `SampledMergeTest.KeepsTheRowOfAFlowWhoseKeyATranslatedOneGets`, which failed before the fix.

**Cost and limits:** Merge rules of version 2. The row has no counted bytes. Direct packets stay hidden if as many translated ones are lost before the owner, or if they
are within one guard interval's worth of the translated ones at an epoch boundary.
