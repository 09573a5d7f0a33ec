# Bug 1: a partition during a shard's addition counted flows twice

**Found by:** the project's audit; the operations tester (a model) reproduced it.

**Symptom:** 605 rows for 400 flows, in queries and bills.

**Cause:** A cut-off collector that had missed the revision stored a late router's unsplit batch, and its peers copied
it later.

**Fix:** A replica stores a router's object only once it has a message that a peer sent in that epoch or later. Each
message states the peer's shard count, and the replica already stores nothing if that exceeds its own. Replicas now
compare at the start of each epoch.

**Test:** `LateShardTest.ReplicaThatWasCutOffBeforeTheEpochStoresNothing`, which fails with the fix disabled.

**Cost:** Replicas that routers reach but that hear no peer save no records of later epochs. Those wait in the spools.

**Script:** With an unoptimized build, the tester's script timed out waiting for the fence that it needs. With epochs of
4 s instead of 2 s, it gave the expected 400 rows.

## Two replicas that both miss the revision

They cannot tell that from one replica being down, so they saved a late router's unsplit batches.

**Fix:** The addition is now saved on a quorum of every existing shard before any collector stores the revision. Any two
replicas then include one that knows of it, and that one states the new shard count to the other.

**Test:** `LateShardTest.TwoReplicasThatMissTheRevisionStoreNothingAfterItsAnnouncement`, which fails with the fix
disabled, and `tests/cluster/test_postponed_shard.py`.

**Cost:** Adding a shard needs a quorum in every shard, and upgraded collectors in the other shards. If a shard loses its quorum
between the dry run and the write, the others may hold an announcement without a revision. Their uploads then wait from
its first epoch until `publish` is repeated, as its error says. Files that are copied instead of published get no announcement.

**Rejected on paper:** Withholding the revision from routers until the collectors have it fails when a spooled batch is
split later. Moving the flows of an unsplit batch afterwards needs rewritten manifests on two shards.

## Files that are copied instead of published

They brought no announcement, so two uninformed replicas saved a late router's unsplit batches.

**Fix:** A replica saves the announcement itself as soon as its `deployment.toml` has a later shard, or two routers upload
for more shards than it knows. Routers do that from the epoch before the shard's first, so before any batch can be unsplit.

**Test:** The first two cases of `CopiedShardTest`, which failed before the fix.
`BatchWaitsAndIsSplitOnceTheRouterKnowsTheShard` and two cases of `UploadTest` now compare only the timed epochs, because epoch 0 has the announcement.

**Cost:** A copied addition can no longer be undone by copying the former files back; it can only be postponed. Two
routers with the files stop a shard whose collectors lack them, until those have them. One router does not, because a
stolen router key must not be able to stop a shard.

**Still open:** Two replicas that hear neither from a collector with the files nor from two such routers, between the
copy and the first epoch, cannot tell that from a deployment without the addition, in which they must save. Once they have saved an
unsplit batch, the informed routers' batches can only be lost or doubled, unless flows move between shards.
`CopiedShardTest.ReplicasThatAreCutOffSinceBeforeTheCopySaveAnUnsplitBatch` expects that failure.

## Closed by [one signed revision](../one-revision.md)

A shard now exists only in an agreed revision, which follows its announcement; nodes ignore it in plain files. `RevisionTest.ShardExistsOnlyInAnAgreedRevision` and `tests/cluster/test_draft_shard.py` replace `CopiedShardTest`.
