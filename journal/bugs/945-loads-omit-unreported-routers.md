# Bug 945: Loads omitted the rows of routers that reported no epoch

Found by a tester (a model). The ports of such a router, and the links between two, had no row, and all other rows were complete.

**Cause.** Rows came only from the period's manifests.

**Fix.** A router's counters of an earlier epoch name its ports, and the topology names its links. A first attempt took the links from those
counters too, which omit idle ones. They get rows without traffic, in which every epoch is incomplete.

**Test.** `TrafficRollupTest.RoutersThatReportedNoEpochOfThePeriodKeepTheirRows`.

**Cost:** Such a request reads up to about a hundred earlier epochs.

## A router without an earlier manifest

Its newest counters name its ports. If it has no manifest at all, the names exist only on its host, so an edge router gets two rows with an empty `port`.

`TrafficRollupTest.ASilentRouterWithoutAnEarlierManifestHasPortRows` failed before the fix.

**Cost:** As many reads again. A silent edge router that has no named port gets those rows too.
