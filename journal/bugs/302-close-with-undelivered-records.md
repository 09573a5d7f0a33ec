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

## Second fix

The rule for a downtime took the absence of manifests between two processes as proof that none ran. Routers upload their newest
epochs first, so a process in between could still follow. Manifests now state `first_pending_epoch`, and a downtime counts only once a
later manifest shows that nothing earlier is left to upload. A fenced router can deliver records too, so the same holds for it.
Making the new process wait for all earlier uploads was rejected: one unreadable spool file would block every later manifest, and a
fence can refuse the one manifest that carries the proof.

Reading `drain` showed that the documented retirement could not be closed: the command returns within an epoch, and the former
version stays in force until that epoch's end. A router now counts as drained if its last version has no range. The epochs before a
router's first retained manifest are accepted too, as for an added router that starts late.

Tests: four cases of `StoppedRouterClosingTest`, `WatermarkTest.TheFirstPendingEpochIncludesTheSpoolOfAnEarlierProcess` and
`RouterTest.AManifestStatesTheFirstEpochThatAwaitsItsUpload`.

Cost: a few bytes per manifest. A fenced router that never returns needs its retirement or `--allow-incomplete`. Routers of 0.5.0 state no
watermark and keep the former rule. A process whose whole spool is lost leaves no trace, so its time passes as a downtime; the bill has the gap.

A tester (a model) read that a drained router could restart, get ranges back and be cut off before its first upload; its fence then excused it.
The stored versions must now keep it drained throughout (`RefusesADrainedRouterThatGotRangesAgainBeforeItsFence`).

The tester of these fixes (a model) read that closing sampled the later epochs, and so missed the watermark for up to an eighth of a long
outage. It now reads the newest one (`AcceptsAFencedRouterRightAfterItsReturnFromALongOutage`).
