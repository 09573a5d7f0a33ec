# Bug 209: A cut-off replica of another shard hid an expiry

Found by the storage tester (a model). A report stated coverage 1 for an epoch that another shard had deleted, and
queries of it failed.

**Cause.** The boundary came from `/v1/replica` of any replica, even one without contact to its peers.

**Fix.** Other shards ask with `quorum=true`, which such a replica answers with status 503.

**Tests.** `ShardBatchesTest.LearnsAnExpiryOnlyFromAReplicaWithAQuorum` failed before the fix.

**Cost and limits.** A second request while the other shard runs 0.5.0, which refuses the parameter.
