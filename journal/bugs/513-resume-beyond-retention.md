# Bug 513: a follower skipped expired epochs silently

- **Found by** the answers tester (a model).
- **How it showed:** After a stop beyond the retention, 1,799 of 3,304 flows were exported with status 0.
- **Cause:** Only listed epochs were handled.
- **Fix:** A warning names the period from the last output to the last expired epoch. The flows no longer exist, so nothing more is possible.
- **Test:** `EpochFollowerTest.ReportsOnlyTheExpiredEpochsThatItHasNotOutput`. It failed with the fix disabled.
- **Cost:** None.
