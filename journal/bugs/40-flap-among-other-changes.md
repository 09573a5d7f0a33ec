# Bug 40: The feed misses a flap among other changes

Known from the design of the feed. A link fails and returns between two polls, and other links of both of its ends change in the same interval.

The only trace is the LSAs' sequence numbers, and FRR originates up to three instances for one change of one link
([topology-feed.md](../topology-feed.md)). The two snapshots can thus be equal with and without the flap. Taking each skipped number for a
flap would make most epochs with a change incomplete.

**Fix:** A flap needs two instances at *both* ends of a link that looks unchanged, and an ordinary change gives several instances only at the
ends of the link that changed. So the history has a gap if two routers that each skipped an instance are adjacent in both snapshots.

**Test:** `OspfTracking.AFlapAmongOtherChangesOfBothEndsLeavesAGap`, formerly an expected failure, and
`SeveralInstancesAtBothEndsOfAChangedLinkLeaveNoGap`.

**Cost:** Two neighbors that both originate twice within one poll leave a gap without a flap.

**Not covered:** A link that is down in both snapshots, or a cost that one end changes and restores, among other changes of those routers.
If much traffic took such a route, the [comparison with the counters](../unlisted-traffic.md) shows it.
`OspfTracking.ALinkThatIsUpOnlyBetweenTwoPollsAmongOtherChangesLeavesNoGap` expects that failure.
