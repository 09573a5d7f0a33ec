# Bug 964: one collector's full disk made every `publish` fail

- **Found by** the operator tester (a model).
- **How it showed:** With the data disk of collector 0 full, `publish` exited with 1, and all three collectors accepted a revoked token.
- **Cause:** `publish` posted only to the first collector with the most reporting nodes. A collector also installed nothing of a revision that it could not store.
- **Fix:** `publish` tries each collector with that many reporting nodes. One with fewer may be cut off, and would report success for nodes that it does not see. A collector that cannot store a revision still installs its revocations, and `publish` names it as behind.
- **Test:** `tests/cluster/test_publish_failover.py`. It failed with the former `publish`.

**Cost:** none.
