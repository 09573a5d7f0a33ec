# Bug 997: a restored directory turned an edge router back into a core router

- **Found by** the operator tester (a model).
- **How it showed:** After `publish --force` from a backup that preceded the change, the final report of an epoch in which that router was down went to `byte_coverage` 1.
- **Cause:** The check against the collectors' later revision (bug 971) compared only active epochs, although reports also follow from `is_edge_in`.
- **Fix:** `publish` also refuses a directory in which a router is no edge router in a begun epoch in which the later revision has it as one. The opposite difference cannot raise coverage, and stays allowed. The tester's script was not run on the fix.
- **Test:** `OutdatedBackupTest.BackupDoesNotTurnAnEdgeRouterIntoACoreRouter`, which failed without the check.
- **Still open:** No revision shows a change, or a retirement, that was distributed only by copying files. Reports have only a digest of the shared files, and that differs from the directory's in the same way before every ordinary `publish`. A fix needs the routers' history in the reports, and a way to tell a restore from a deliberate edit; it was not attempted. `OutdatedBackupTest.BackupUndoesAnEdgeRouterThatWasOnlyCopied` is expected to fail.

**Cost:** After such a restore, the operator must copy the shared files back first.

## Closed by [one signed revision](../one-revision.md)

A copy is now a signed revision, which `publish` merges, and the collector checks the first revision against its plain files. See `RestoreTest.BackupDoesNotUndoAnEdgeRouterThatWasOnlyCopied` and `CopiedFilesTest`.
