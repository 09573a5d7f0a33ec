# Bug 1002: a restored directory undid a rename, but not in the hosts' tables

- **Found by** the operator tester (a model).
- **How it showed:** After `publish --force` from a backup that preceded a rename, the other routers could not apply the revision and exited with 2 at their next start.
- **Cause:** The backup had no `authority/interfaces.csv`, so the revision had the former name and the hosts kept a table with the new one.
- **Fix:** If a router has another name in the collectors' later revision, `publish` refuses unless the new revision has `interfaces.csv`, and `ospf-routers.csv` if the later revision has one.
- **Test:** `OutdatedBackupTest.RenameIsUndoneOnlyWithTheTables`, which failed without the check.

**Cost:** Undoing a rename by a restore needs the tables, even if none names the router. A rename or an `ospf-routers.csv` that was only copied is in no revision, so `publish` names such a table only after it has published.
