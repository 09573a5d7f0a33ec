# Bug 917: an empty etcd and an added shard restarted the plan

- **Found by** the core tester (a model).
- **How it showed:** With etcd wiped and shard 0 paused, the added shard listed no version, so the leader published a second `initial` version with hash key 1.
- **Cause:** the leader trusted its stores over what the routers held.
- **Fix:** that of [603](603-restored-plan.md) kept the key. Now only the first shard's summary lets a leader plan, because an added shard lacks the earlier versions.
- **Test:** `ControllerRestoreTest.AddedShardDoesNotRestartThePlan`. It failed when any shard's summary let the leader plan.

**Cost:** A leader with an empty etcd waits for the first shard.
