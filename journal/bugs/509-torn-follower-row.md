# Bug 509: a full disk left a torn row in a follower's file

- **Found by** the clients tester (a model).
- **How it showed:** The partial row and the first repeated row shared a line, which was not JSON.
- **Cause:** A failed write was not undone.
- **Fix:** `OutputFile` removes it; see [501](501-failed-write-erases-export.md).
- **Test:** `test_failed_write_removes_only_its_own_bytes[10]`, which fails with 0.5.0.
- **Cost:** None.
