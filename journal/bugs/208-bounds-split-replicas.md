# Bug 208: Changed bounds gave different rows for one revision

Found by the operations and configuration testers (models). After `clock_error_ms` or `path_delay_ms` changed, a refilled replica merged old epochs
with the new bounds, and the others kept their overlays.

**Cause.** No derived file named the bounds.

**Fix.** The merge revision, the metadata of index files and the coverage summary's `config_digest` include both.

**Tests.** `TimingBoundsTest`, `TrafficRollupTest.RollupsOfOtherTimingBoundsAreNotUsed` and
`CompletenessTest.ReplacingARouterOrChangingAnEdgeOrABoundOutdatesASummary`.

**Cost and limits.** A change recomputes all retained epochs, whose rows can then change under a new revision, because no stored object
states an epoch's path delay. Saved billing totals stay as they are.
