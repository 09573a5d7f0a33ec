# Bug 916: after an etcd restore, the leader planned from a stale version

- **Found by** the core tester (a model).
- **How it showed:** The leader continued from the restored version and returned to a replaced hash key.
- **Cause:** the leader trusted its stores over what the routers held.
- **Fix:** that of [603](603-restored-plan.md) kept the key, but outdated ranges and fences could still return. A new leader now plans only after the first shard's summary.
- **Test:** `ControllerRestoreTest.OlderEtcdPlansFromTheCollectorsVersion`, which failed before the fix.
- **Cost:** A term's first version comes up to about a second later.
