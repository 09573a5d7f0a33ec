# Bugs 212 and 225: Updates of the deployment rewrote final reports

Found by the operations and configuration testers (models). Undoing a retirement gave its epochs a gap, a new edge router added paths to earlier
reports, and retiring one router while adding another kept a stale gap.

**Cause.** `deployment.toml` forgot the retirement and had no time for `edge`. Summaries named only the number of active routers.

**Fix.** `init --update` saves `former_retirements` and `first_edge_epoch`. A summary names a digest of its epoch's active and edge routers, which
is part of the revision.

**Tests.** `RouterHistoryTest` and `CompletenessTest.ReplacingARouterOrChangingAnEdgeOrABoundOutdatesASummary`.

**Cost and limits.** Nodes of 0.5.0 refuse a file with those keys, so both changes must wait for the end of an upgrade. An `edge` that is edited
without `first_edge_epoch` still applies to earlier reports, under a new revision.
