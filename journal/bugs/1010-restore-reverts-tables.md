# Bug 1010: a restore after a router's addition replaced the hosts' tables with outdated ones

**Found by:** the reviewer of the restore fixes (a model).

**Symptom:** After the documented steps, `publish --force` exited with 0. The added router recorded 0 of 50 flows, with a `capture_drop` gap.

**Cause:** The backup's `authority/interfaces.csv` went into the revision unasked.

**Fix:** If it differs from the table of the collectors' later revision, `publish` refuses until the operator names a table. A backup that undoes a rename still uses its own.

**Test:** `OutdatedBackupTest.OutdatedTableIsPublishedOnlyOnRequest`, which failed before the fix.

**Cost:** Undoing a table's change by a restore needs `--interfaces` or `--ospf-routers`.
