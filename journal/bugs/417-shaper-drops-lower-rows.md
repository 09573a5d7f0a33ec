# Bug 417: Drops in a shaper lowered rows

**Found by:** the capture tester (a model). With a shaper on the egress router's port, rows were up to 7% too low, and the rest was `unproven_bytes`.

**Cause:** The router had a forwarded and a discarded record of the flow, with equal TTLs. Merge assumed that a discard may repeat an observation with the same TTL, and kept one.

**Fix:** One process cannot see a packet twice with one TTL from one neighboring router, so such parts are disjoint. That relies on one
arrival record per packet. The ingress filter therefore cancels the first of two arrivals on stacked interfaces, such as a bridge and its port, and a port of a captured bridge reports no discards.

The first version also covered packets from outside. A reviewer (a model) showed that it billed 70,000 of 50,000 bytes if a router of 0.5.0 had a pattern that maps a
bridge and its port to `external` (`CountsAPacketOnceThatEntersOnABridgeAndItsPort`).

That left a shaper at the ingress router, or before the flow's owner. A discard record does not state whether its packets were dropped or only delayed. Each manifest now lists the flows
that have a discard which the kernel did not report as a drop. All other discarded parts precede no other part, so merge adds them. The list also covers the previous epoch, whose manifests are no input of merge.

**Test:** `SampledMergeTest.AddsThePacketsThatOneRouterForwardsAndDiscards`, `AddsThePacketsThatAQueueDropsAtOrBeforeTheFlowsOwner`, `LiveSource.APacketThatArrivesOnABridgeAndItsPortCountsOnce`,
`LiveEvidence.OnlyADiscardThatTheKernelHasNotDroppedIsUncertain` and `LiveManifestTest.StatesNoDiscardsOfAResumedEpoch`.

Each failed without its fix, and the original script passes. Relying on the drops revealed [bug 969](969-dropped-segment-marks-other-packet.md).

**Cost:** Merge rules of version 3. About 2 bytes of a manifest for each flow that the router consumes, and 32 KB at most. Rows can rise when a router's manifest follows its batches.

**Still open:** Rows stay too low if the router crashed in the epoch (`OmitsTheDroppedPacketsOfARouterThatHasCrashed`), or if the flow, or one of the 1 in 16,384 that share its bucket, also has an uncertain discard
(`OmitsTheDroppedPacketsOfAFlowThatAlsoHasAnUncertainDiscard`). That includes dropped fragments. Separate records for both kinds would need a context that collectors of 0.5.0 refuse or misread.
