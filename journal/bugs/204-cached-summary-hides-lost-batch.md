# Bug 204: A cached summary hid a lost batch

Found by the query tester (a model). After a restore with one corrupt batch, all replicas stated coverage 1 for 447 of
597 flows.

**Cause.** A summary counted as current while the manifests were unchanged. The cached report was also preferred to any
snapshot with fewer objects.

**Fix.** A summary names the digest of its shard's batches. A snapshot with fewer objects leads to a second read. Format
version 3 discards the summaries that were wrong.

**Tests.** `CompletenessTest.TheLossOfABatchOutdatesTheCachedSummary` failed before the fix.

**Cost and limits.** A batch that arrives without a manifest now causes a new computation. In a long period, a summary
of 0.5.0 stands in, as incomplete, until it is recomputed.

The original script passes with the fix.
