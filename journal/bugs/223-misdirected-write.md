# Bug 223: a batch that another batch had overwritten was served

**Found by:** the durability tester (a model).

**Symptom:** One flow was missing and another had two rows, at coverage 1.

**Cause:** Readers verified only the checksums inside a batch.

**Fix:** Merge and scans open batches through `open_stored_batch`, which compares the header with the object id and
reports corruption.

**Test:** `MergeServiceTest.ReportsABatchThatHasTheContentOfAnother`, which fails with the fix disabled.

**Cost:** One comparison for each opened batch.
