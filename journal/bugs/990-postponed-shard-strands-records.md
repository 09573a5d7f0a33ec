# Bug 990: postponing a copied shard stranded the informed routers' records

**Found by:** the core tester (a model).

**Symptom:** Two routers restarted with an added shard's files, and its first epoch passed. `publish` advised a later `first_epoch`. After that, 36 of 100 flows were saved, with `no_manifest` gaps.

**Cause:** Those routers had divided their records for two shards, and the replicas then expected one. The uploader could only divide a batch further.

**Fix:** `publish` refuses once a router that has the shard records for it, and says to keep `first_epoch` and copy the files, which saves everything.
The tester's script expects the former advice, so it no longer applies; its control follows the new one.

**Test:** `ShardIsNotPostponedOnceARouterRecordsForIt`, which failed with the fix disabled, and two cases beside it in which postponing still works.

**Cost:** In that state, the shard needs copied files and restarts.

## One router

It causes no announcement, so `publish` accepts the postponement. Keeping the first epoch is no way out there, because the other routers' undivided batches are saved by then.

**Fix:** The uploader sends the older shards' batches and the manifests with the present shard count. It replaces a batch for the postponed shard
as it does an undivided one, once that shard's three replicas state that they lack it. The added shard holds none unless an older collector
had the files, and that one makes an announcement. An added shard also defers a batch whose own shard contradicts its first epoch:
a router whose `first_epoch` was off by one could hide or double one epoch's flows.

**Test:** `PostponedShardTest`. Three of its four cases failed before the fix; the fourth guards against the replacement of a saved batch.
With this fix and without the refusal, the tester's script gave 100 of 100 flows and empty spools, with epochs of 12 s and shorter waits. In three runs with epochs of 4 s,
`publish` found no quorum among unoptimized collectors, at a load average above 100.

**Cost:** Those records wait until all three collectors of the added shard run.
