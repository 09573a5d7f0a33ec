# Bug 916: after an etcd restore, the leader planned from a stale version

- **Found by** the core tester (a model).
- **How it showed:** The leader continued from the restored version and returned to a replaced hash key.
- **Cause:** the leader trusted its stores over what the routers held.
- **Fix and test:** those of [603](bug-603-restored-plan.md). The tester's script showed the bug before that fix and passed after it. It has no test of its own.
