# Bug 10: a small loss on a link gives no gap

A review of the documents (by a model) found it. It is open, and is what remains of [bug 406](406-own-traffic-hides-link-loss.md), whose file has the
cause, the argument that per-epoch counters cannot show it, and the test.

Comparing the whole counts, without the allowance for the boundary, was tried. It reports packets that merely arrive in the next epoch as lost
(`MeasuredCoverage.CountersTolerateOnlyThePacketsThatMayArriveInAnotherEpoch` and two more tests failed), so it was not kept. One lost packet and one late packet give the same counts in that epoch.

Counters summed over several epochs could show a steady loss, because the boundary's share shrinks with the period. They would not tell
which epoch lost a flow, and every report would depend on its neighbors. That was not tried.

**Cost:** None.
