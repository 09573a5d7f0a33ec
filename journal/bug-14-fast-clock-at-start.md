# Bug 14: after a start with a fast clock, a size limit deleted the newest epochs

**Found by:** a model, from `retention-and-clocks.md`.

**Symptom:** By reading: a replica whose limit holds fewer than four epochs deletes the open one too.

**Cause:** The protection of the last epochs noticed only a step within one process.

**Fix:** An open epoch that neither a second clock nor a stored epoch supports is replaced by the latest one that is
supported.

**Test:** `ExpiryTest.StartWithAFastClockDoesNotExposeTheLastEpochsToTheSizeLimit`, which fails with the fix disabled.

**Cost:** A replica without peers keeps its four newest epochs above its limit.

**Limits and rejected designs:** Two replicas that both restart with fast clocks cannot tell that from a long outage.
