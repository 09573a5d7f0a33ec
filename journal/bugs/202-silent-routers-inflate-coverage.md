# Bug 202: Silent routers inflated a period's measured coverage

Found by the query and answers testers (models). A period stated 96% while it held 52% of the flows.

**Cause.** An epoch was weighted by its sampled flows, so the worse its outage, the less it counted. The interval also
allowed for no flow between two silent routers.

**Fix.** If both routers of a link were silent for most of an epoch, the figure is null for that epoch, its periods and
its bills. A shorter silence lowers the interval. In a period, an epoch that lacks a manifest weighs at least as much as
the last one that lacks none.

**Tests.** `CompletenessTest.MeasuresNoFlowCoverageIfBothEndsOfALinkAreSilent` and
`AnEpochThatLacksAManifestWeighsAsMuchAsItsNeighbor` failed before the fix.

**Cost:** The figure is null more often, as while two adjacent routers are still uploading. Flows that enter
and leave at one silent router remain an estimate in a single epoch, behind a fence and in bills.

A first attempt dropped the interval too, but its upper limit still holds and the history check needs it. It now begins
at 0.

The original scripts pass with the fix.

## Second fix

Nothing in an epoch tells how many flows entered and left at a silent router. Its own sample of an earlier epoch does, so that many
flows now count as missing. This is part of the epoch's report, and so applies to single epochs, fences and bills. Making the figure null
was rejected, because one silent edge router would then erase it from a month's bills.

Test: `CompletenessTest.TheEarlierLocalFlowsOfASilentRouterCountAsMissing`.

Cost and limits: the figure is too low if the router also stopped forwarding. It remains an estimate: traffic that began during the
silence is unknown, as is that of a router without any retained manifest.

No fix exists for that remainder. A flow that enters and leaves at a silent router passes no other router, so the saved objects are the same
for any number of them. The bounds allow for it, because the router's own path has coverage 0.
`CompletenessTest.LocalFlowsThatBeginDuringASilenceCountAsMissing` shows it as an expected failure.

## Third fix

A dead site left `expected_coverage` near 100%. See [the journal of the claims](../claims-and-the-manifest-chain.md#a-dead-site-stated-100), and
`PairWeightsTest.FlowsBehindASilentTransitRouterWeighThePairsOfSilentEdgeRouters`.
