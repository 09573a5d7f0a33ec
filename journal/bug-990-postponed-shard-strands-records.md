# Bug 990: postponing a copied shard stranded the informed routers' records (partly open)

**Found by:** the core tester (a model).

**Symptom:** Two routers restarted with an added shard's files, and its first epoch passed. `publish` advised a later `first_epoch`. After that, 36 of 100 flows were saved, with `no_manifest` gaps.

**Cause:** Those routers had divided their records for two shards, and the replicas then expected one. The uploader can only divide a batch further.

**Fix:** `publish` refuses once a router that has the shard records for it, and says to keep `first_epoch` and copy the files, which saves everything.
The tester's script expects the former advice, so it no longer applies; its control follows the new one.

**Test:** `ShardIsNotPostponedOnceARouterRecordsForIt`, which failed with the fix disabled, and two cases beside it in which postponing still works.

**Still open:** One router causes no announcement, so the collectors do not know its first epoch. It refuses the revision, and `publish` exits with 1. If the operator
then copies the later `first_epoch` to it, its records of the epochs in between are never saved. `ShardThatOneRouterUsesIsNotPostponed` expects that failure.

**Rejected on paper:** Joining the batches again. The added shard may already have acknowledged its part, which the spool then no longer uploads.
Keeping the first epoch is no way out there either, because the other routers' undivided batches are saved by then.

**Cost:** In that state, the shard needs copied files and restarts.
