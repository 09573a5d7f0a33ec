# Bug 930: an epoch was complete while records waited in an unreadable spool file

**Found by:** the tester of the storage fixes (a model).

**Symptom:** After a router's restart, `is_complete` was true with 106 of 226 records.

**Cause:** A manifest waited only for those of its predecessors that the uploader had loaded.

**Fix:** The manifests of a process's first two epochs also wait while a spool file is unread or partly read.

**Test:** `SpoolTest.FirstManifestsWaitForAnUnreadFileOfThePrecedingProcess`, which failed before the fix.

**Cost:** While such a file stays unreadable, the first two epochs after each start have a `no_manifest` gap.
