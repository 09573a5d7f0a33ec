# Bug 1040: A failed IS-IS designated router stays in the routes

**Found by:** comparing reports with the kernels' routes, after a designated router of two LANs failed. The history was complete, and 8 of its paths began or ended at that router.

**Cause:** If one router remains on the LAN, FRR 8.4's `isis_dr_elect` finds no adjacency and keeps the former pseudonode. Both ends then advertise the link until the failed router's LSPs expire, after up to 20 minutes.
If a point-to-point neighbor withdraws its link, the [rule for one-way links](../topology-feed.md) leaves a gap. Without one, the database looks right.

**Rejected:** A gap while a router advertises a pseudonode that has been purged. A live router that is alone on a LAN does so for ever.

**Test:** `IsisTracking.AFailedDesignatedRouterKeepsTheLinkToItsOnlyNeighbor` expects the failure.
