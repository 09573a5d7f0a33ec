# Bug 912: A link's load was inexact after its source restarted

**Found by:** the answers tester (a model). A link stated 13,648 of 13,501 packets, with `incomplete_epoch_count` 0.

**Cause:** The target counted the epoch of the restart. Packets in transit count twice where the counting end changes to the target, and not at all where it changes back.

**Fix:** No router knows how many packets were in transit, so the count cannot be exact. `incomplete_epoch_count` now includes the epochs that the target counted, if the source
counted others of the period.

**Test:** `LinkLoadsTest.CountsEachLinkOnceAtTheRouterThatCountedLonger`.
It failed with the fix removed.

**Cost:** None.
