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

**Limits and rejected designs:** If two replicas of one shard and a router all miss the revision and reach only each
other, they still save unsplit batches. They cannot tell that from one replica being down, so the check in
docs/deployment.md stays.

**Script:** With an unoptimized build, the tester's script timed out waiting for the fence that it needs. With epochs of
4 s instead of 2 s, it gave the expected 400 rows.
