# Bug 1011: replacing `api.token` ended an export that used it

**Found by:** the reviewer of the restore fixes (a model), as a gap in the fix of [bug 998](998-token-replacement-ends-export.md).

**Symptom:** The export exited with 2, which systemd does not restart, although its token file was current.

**Cause:** It reads the token once, and a refused token is an invalid configuration.

**Fix:** If the file has changed meanwhile, `export --follow` exits with 1.

**Test:** `test_an_export_exits_for_a_restart_only_if_its_token_file_has_changed`, which failed before the fix.

**Cost:** None.
