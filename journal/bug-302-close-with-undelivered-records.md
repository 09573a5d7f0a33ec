# Bug 302: Closing froze a bill while a router still held records (also bug 13)

Found by the billing tester (a model); bug 13 was a known issue. With a transit router cut off, `billing close`
succeeded and kept a bill that was 12% short.

**Cause.** It examined only the last epoch, and only whether `byte_coverage` had a value, which needs only the edge
routers.

**Fix.** Closing reads the reports of all unexpired epochs since the deployment began, with the other shards' batches
checked. An empty epoch, or a `no_manifest`, `invalid_manifest` or `missing_batch` gap, refuses it. The last epoch must
still not be missing for any bill, because a fenced router may hold port counts.

**Tests.** `ClosingCheckTest.RefusesUntilEveryRouterHasDeliveredEveryEpoch` and
`RefusesAnEmptyEpochUnlessItPrecedesTheDeployment` failed before the fix.

**Cost and limits.** A router that was down for a whole retained epoch now needs `--allow-incomplete`. Late records of
the epoch before the period are not awaited, although they can remove boundary packets from its first epoch.
