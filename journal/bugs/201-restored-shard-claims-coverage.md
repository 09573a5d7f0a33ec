# Bug 201: Epochs that a restored shard lacked stated coverage 1

Found by the storage and operations testers (models). After one shard was restored from a backup, the other shard's
collectors returned half of the flows with `min_coverage` 1.

**Cause.** A manifest was taken as proof of its batches in other shards, which holds only until a shard loses data.

**Fix.** Summaries count the named batches per shard. Queries, totals and closing compare them with a quorum read of
each other shard, and a step does so four times per epoch for reports. A shard with fewer batches becomes an input of
the report, and gives `missing_batch` gaps.

**Tests.** `ShardBatchesTest.AQueryClaimsNoBatchThatAnotherShardLacks`. `ThePeriodicCheckRevisesReportsAndSavedBlocks`
came with the fix, and only the former failed before the fix.

**Cost and limits.** One more request per other shard and query. Totals with prefixes wait while another shard has no
quorum. A shard that runs 0.5.0 is not checked. Counts are compared, not ids, so batches without a manifest can mask as
many lost ones; such an epoch has another gap.

The original scripts pass with the fix.

## Second fix

The result of the check was only in memory, so a restarted collector claimed the lost batches until its next check, and for as long as the
other shard was down. It is now saved in the epoch's cache directory within about a second per 256 epochs. A replica that copies a peer's summary
adopts that peer's result too.

Test: `ShardBatchesTest.ARestartedCollectorKnowsOfTheLossWithoutAskingTheOtherShard`.

A loss that no running replica has ever seen stays unknown to reports while that shard is down. Queries and totals then fail.
