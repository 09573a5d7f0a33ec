# Bug 210: An added shard's empty first epoch made earlier epochs count as expired

Found by the storage and operations testers (models). Epochs before the shard lost their reports and stated coverage 0.

**Cause.** A shard's empty first epochs were taken for deleted ones.

**Fix.** An added shard's boundary comes only from its retention. Batches that it has lost give `missing_batch` gaps
instead (bug 201).

**Tests.** `ShardBatchesTest.TheEmptyFirstEpochsOfAnAddedShardHaveNotExpired` failed before the fix.

**Cost and limits.** None. Bills still count an epoch in which the added shard has no object as missing, although they
have the other shards' bytes.
