# Bug 14: after a start with a fast clock, a size limit deleted the newest epochs

**Found by:** a model, from `retention-and-clocks.md`.

**Symptom:** By reading: a replica whose limit holds fewer than four epochs deletes the open one too.

**Cause:** The protection of the last epochs noticed only a step within one process.

**Fix:** An open epoch that neither a second clock nor a stored epoch supports is replaced by the latest one that is
supported.

**Test:** `ExpiryTest.StartWithAFastClockDoesNotExposeTheLastEpochsToTheSizeLimit`, which fails with the fix disabled.

**Cost:** A replica without peers keeps its four newest epochs above its limit.

## Two fast clocks

They supported each other. The store's clock stands still between processes, so a start now counts as a forward step from
the last epoch with a manifest, and the epochs before it stay protected for their usual time.

**Test:** `ExpiryTest.TwoFastClocksAtTheStartDoNotExposeTheLastEpochsToTheSizeLimit`. It requires the exact boundary: the last epoch with a
manifest and the two before it stay. With both fixes removed, both tests were seen to fail.

**Cost:** A long outage looks the same, so a limit that holds fewer than eight epochs is exceeded for four epochs after it.
