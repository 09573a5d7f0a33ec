# Bug 605: concurrent commands lost revocations

**Found.** The operations tester (a model) ran four `token` and `revoke` commands at a time. All exited with 0, and revoked tokens stayed valid.

**Cause.** Each command read, changed and wrote `access.toml` without a lock.

**Fix.** `token`, `revoke`, `init --update`, `init --renew-certificates`, `rotate-key` and `publish` call `lock_deployment` before they read the directory.

**Test.** `test_concurrent_commands_lose_no_change` in `tests/cli/test_directory_edits.py`. It fails with release 0.5.0.

**Cost and limits.** Commands wait for each other. `publish` holds no lock while it asks the collectors or waits for the nodes.
