# Bug 711: one failed deletion ended a replica's retention

**Found by:** the storage tester (a model).

**Symptom:** The store grew to six times its limit, stated its old size, and wrote no index files.

**Cause:** Each maintenance run retried that deletion first, and its exception skipped the rest.

**Fix:** `LocalStore::remove_epoch` logs the error and counts what remains of the epoch. Every run tries again.

**Test:** `ExpiryTest.FailedDeletionDoesNotStopRetention`, which failed before the fix.

**Cost:** None.
