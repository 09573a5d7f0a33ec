# Bug 971: a restored directory rewrote the reports of a retired router's epochs

- **Found by** the operator tester (a model).
- **How it showed:** After `publish --force` from a backup that preceded a retirement, the epochs since then had a `no_manifest` gap and coverage 0.
- **Cause:** The backup lacked `retired_epoch`, and reports follow from the current `deployment.toml`.
- **Fix:** `publish` compares the routers' active epochs with those of a later revision that the collectors hold, and refuses a difference in an epoch that has begun. Nodes do not check this, because one that has missed revisions of 0.5.0 would refuse every later one. The tester's script expects `publish --force` to succeed, so it now ends at the refusal.
- **Test:** `OutdatedBackupTest.BackupDoesNotUndoAPastRetirement`, which failed without the check, and `BackupDoesNotUndoAPastReturn`.

**Cost:** After such a restore, the operator must copy the shared files back first, as after adding a router. If the collectors were restored from before the retirement too, no revision shows it.

**Review:** The operator tester (a model) confirmed by reading that the script no longer applies, and that the test is as strict for its trigger.
