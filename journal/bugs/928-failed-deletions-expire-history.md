# Bug 928: failed deletions made the size limit expire further epochs

**Found by:** the tester of the storage fixes (a model).

**Symptom:** Three epochs of failing `unlink` on two replicas cut eight served epochs to three.

**Cause:** Since the fix of [bug 711](711-failed-deletion-stops-retention.md), each run deleted further epochs for the
bytes that earlier failures had left.

**Fix:** The size limit ignores those bytes, so the store exceeds its limit by them while deletions fail.

**Test:** `ExpiryTest.FailedDeletionCostsNoFurtherEpoch`, which failed before the fix.
