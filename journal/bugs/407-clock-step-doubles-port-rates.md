# Bug 407: A corrected clock step doubled later port rates

**Found by:** the capture tester (a model). After a clock was 12 epochs ahead for 4 epochs, three later epochs had twice their bytes.

**Cause:** The kernel's counters of the future epochs kept their misdated counts, and the real traffic was added to them.

**Fix:** After a step back, the counts and gaps of all later epochs are deleted, and those epochs count as unsaved again. If the
current epoch has counts, the programs do not count the time that the clock repeats in it. That time is a gap.

**Test:** `PortAttribution.ACorrectedClockLeavesNoCountsInLaterEpochs` and `TimeThatTheClockRepeatsCountsOnce`. They fail with the fix disabled. The original script passes.

**Cost:** The bytes of the repeated time, and misdated bytes that were not yet uploaded, are not billed. The bill states the gap.
