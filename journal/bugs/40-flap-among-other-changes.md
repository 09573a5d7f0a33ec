# Bug 40: The feed misses a flap among other changes (open)

Known from the design of the feed. A link fails and returns between two polls, and other links of both of its ends change in the same interval.

The only trace is the LSAs' sequence numbers, and FRR originates up to three instances for one change of one link
([topology-feed.md](../topology-feed.md)). The two snapshots can thus be equal with and without the flap. Taking each skipped number for a
flap would make most epochs with a change incomplete. A fix needs every LSA instance, which polling does not give. None was attempted.

`OspfTracking.AFlapAmongOtherChangesOfBothEndsLeavesNoGap` shows it as an expected failure.

The documents claimed that traffic outside the known routes reveals such a flap. Reports make no such comparison
([bug 213](213-cut-off-feed-claims-complete.md) says why), so the claim was removed.

**Cost:** None.
