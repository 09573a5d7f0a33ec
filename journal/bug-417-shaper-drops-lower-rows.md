# Bug 417: Drops in a shaper lowered rows

**Found by:** the capture tester (a model). With a shaper on the egress router's port, rows were up to 7% too low, and the rest was `unproven_bytes`.

**Cause:** The router had a forwarded and a discarded record of the flow, with equal TTLs. Merge assumed that a discard may repeat an observation with the same TTL, and kept one.

**Fix:** One process cannot see a packet twice with one TTL from one neighboring router, so such parts are disjoint. That relies on one
arrival record per packet. The ingress filter therefore cancels the first of two arrivals on stacked interfaces, such as a bridge and its port, and a port of a captured bridge reports no discards.

The first version also covered packets from outside. A reviewer (a model) showed that it billed 70,000 of 50,000 bytes if a router of 0.5.0 had a pattern that maps a
bridge and its port to `external` (`CountsAPacketOnceThatEntersOnABridgeAndItsPort`).

**Test:** `SampledMergeTest.AddsThePacketsThatOneRouterForwardsAndDiscards` and `LiveSource.APacketThatArrivesOnABridgeAndItsPortCountsOnce`. Both failed before the fix.

**Cost:** Merge rules of version 2. If a router of 0.5.0 maps both a bridge and its port to one neighboring router, against the documentation, the flows that it owns can now count twice.

**Still open:** Rows are still too low if the flow's owner lies behind the shaper (`OmitsThePacketsThatAQueueDropsBeforeTheFlowsOwner`), or if the shaper is at the
ingress router. A discard record does not state whether its packets were dropped or only delayed, and stating it needs a new batch format.
