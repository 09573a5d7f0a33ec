# Bug 205: a handover vouched for epochs that its sender had deleted

**Found by:** the storage tester (a model).

**Symptom:** A replica whose marker was removed after a handover answered with status 200 and no records, together with
a witness that had never held them.

**Cause:** The proof excepted only the epochs that awaited a catch-up.

**Fix:** Both the sender and the witness also except the deleted epochs, and the sender the evicted and expired ones.
The next process needs the third replica for those that it retains and that have not expired.

**Test:** `ExpiryTest.HandoverProvesNothingAboutEpochsThatItsSenderDeleted`, which failed before the fix.

**Cost:** Getting deleted epochs back needs both peers.

Since the fix of [bug 17](17-size-limit-deletes-second-copy.md), the original script ends with a timeout. It waits for a size limit to delete one of an epoch's two copies, which no longer happens.

**Review:** The operator tester (a model) confirmed by reading that the script no longer applies, and that the test is as strict.
