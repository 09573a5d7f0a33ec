# Bug 999: a restored directory handed out a replaced `api.token` again

- **Found by** the operator tester (a model).
- **How it showed:** With the current `operator/api.token` copied into a restored directory, `publish` overwrote it with the former token. A collector that was then set up from the directory accepted that token.
- **Cause:** `publish` authenticated with `operator/api.token`, and then copied `authority/api.token` over it and over the collectors' copies.
- **Fix:** `publish` refuses, before it writes anything, if the two files differ, and says what to copy back. The tester's script still reports the bug. It ignores the refusal and copies a collector's directory anyway, which the restore procedure forbids before a successful `publish`.
- **Test:** `OutdatedBackupTest.ReplacedApiTokenIsNotHandedOutAgain`, which failed without the check.

**Cost:** `publish` no longer stands in for the documented `init --update` after an edit of `authority/api.token`.
