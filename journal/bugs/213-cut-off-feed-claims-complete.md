# Bug 213: A feed that was cut off without a carrier loss saved wrong histories as complete

**Found by:** the capture tester (a model). While the only link of the feed's router lost all packets, traffic moved to a-b-c, and the
reports listed only a-c in a complete history.

**Cause:** Each poll confirmed its time. A history is saved after 12 s, but OSPF shows a silent link only after its dead interval of 40 s.

**Fix:** When the feed finds its router isolated or a partition, it saves a retraction for each complete history of the preceding dead
interval. It does the same if the age of a changed LSA shows that it was held up, as by a link that recovers within the dead interval.
Collectors then revise those reports. Confirming only up to the last hello was rejected: it misses a silent link further away. Waiting
for the dead interval would make every history later than its report.

**Test:** three `OspfTracking.*RetractsTheHistoriesOfTheDeadInterval` cases and `HistoryBuilderTest.ARetraction*`. They fail with the fix disabled. The original script passes.

**Cost:** The report is wrong until the dead interval ends, because no router knows of the fault before. A partition by a
carrier loss, or a restart of ospfd, retracts about a minute of right histories too. A feed retracts only what its own process has saved.
A retraction has format version 2, which collectors of 0.5.0 also take for an incomplete history.

**Still open.** Until the dead interval ends, the polled database equals that of a network without the fault, so the feed cannot know. A
collector now [takes traffic outside the routes as evidence](../unlisted-traffic.md), but only above the share that scrubbers and static routes cause.
`min_coverage` does not depend on the list.
`OspfTracking.NoHistoryIsCompleteBeforeItsRetraction` shows it as an expected failure.
