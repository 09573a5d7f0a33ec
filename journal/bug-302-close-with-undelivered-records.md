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

The first version also refused the downtime of a stopped router, so every reboot needed `--allow-incomplete`. Closing now
accepts the epochs between a manifest that ends early and the next `recording_since_us`, or the fence or retirement of a
drained router. Two cases of `StoppedRouterClosingTest` failed without that change.

The tester of the billing fixes (a model) also saw a refusal of the oldest epoch. By reading, it had expired during the
check, so the boundary is now read again before a refusal. No test covers that.

**Cost and limits.** A router that lost its open epoch needs `--allow-incomplete`, as does one that stops for good without
a drain. Reports still show a downtime as `no_manifest`. If a router restarts twice while it is cut off, closing does not
await the records of the middle process once the last one has uploaded. Late records of
the epoch before the period are not awaited, although they can remove boundary packets from its first epoch.

The original script passes with the fix.
