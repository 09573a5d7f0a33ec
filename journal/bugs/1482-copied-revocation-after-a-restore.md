# Bug 1482: a restored directory loses a revocation that was only copied

- **Found by** following release 0.6.0's manual: `token revoke`, a copy of `access.toml` to the hosts, and later a restore of the directory.
- **How it showed:** The next revision had the token again. The hosts with the copy refused it, but a new collector accepted it. Release 0.6.0 took such revocations back.
- **Fix:** Collectors state their revocations, and `publish` takes each one that two of them have.
- **Test:** `test_backup_takes_a_revocation_that_was_only_copied_to_several_collectors`.
