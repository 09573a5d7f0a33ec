# Bug 1001: after a restore, `publish` created new keys for running nodes

- **Found by** the operator tester (a model).
- **How it showed:** The collectors of a shard that was added after the backup skipped every renewal, while `publish` exited with 0. A router that was renamed after the backup could not decrypt its hash keys.
- **Cause:** A revision issues a key for each missing directory in `nodes/`, and a node skips a certificate for another key. The collectors' refusal of the shorter node list also advanced the directory's marker, so that it no longer counted as outdated.
- **Fix:** `publish` refuses a directory that lacks a node of a later revision before it signs anything, and moves a renamed router's directory. It then compares each node's unrevoked key, by its report or else by the later revision, with the directory's. It refuses if the key file is absent, or if it differs and the directory is outdated. In a current directory, such as one in which an earlier release created the key, it only names the node. Retired routers need no key. The tester's script expects `publish --force` to succeed, so it ends at the refusal.
- **Tests:** `AddedShardKeepsItsKeys`, `ReportedKeyIsNotReplacedWithoutALaterRevision` and `RenamedRouterKeepsItsKey` of `OutdatedBackupTest`, which failed without the fix.

**Cost:** The operator must copy the added nodes' directories back, or revoke their keys. `publish` verifies each node's reported certificates once more.
