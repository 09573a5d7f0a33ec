# Bug 309: A collector that was late for an added router saved its ports as 0

Found by the billing and operations testers (models). The port bills of an added router stayed 0 on all collectors,
although its manifests were saved.

**Cause.** Totals read only the routers of the writer's deployment, which was not among their inputs.

**Fix.** Port totals read every router that has a manifest. Totals also save the writer's router count, so that a
collector which knows more routers of that epoch recomputes their coverage.

**Tests.** `TotalsTest.RecomputesTotalsOfACollectorThatLackedARouter` failed before the fix.

**Cost:** If a router was added, shard 0 recomputes the retained totals of 0.4.0 and 0.5.0 that lack a port. Wrong totals whose flows have expired stay wrong.

The original scripts pass with the fix.

## Totals of 0.5.0 whose flows have expired

They cannot be corrected. A port's counts exist only in the router's manifests, which retention deletes with the flows, and in the totals
that omit them. The router has deleted its spool by then.

The bill discloses them: the port is absent from those totals and not 0, so each such epoch counts in `missing_epoch_count`, `min_coverage` is 0 and
`byte_coverage` is empty. `TotalsTest.APortThatExpiredTotalsLackIsAMissingEpoch` keeps it so. The bytes of prefixes were never affected.
Their coverage figures lack that router, and those totals do not name their writer's routers, so nothing tells which are affected.

`TotalsTest.APortThatExpiredTotalsLackKeepsItsBytes` shows the lost bytes as an expected failure.
