# Bug 515: the revision window was one epoch too short

- **Found by** the answers tester (a model).
- **How it showed:** With a window of one minute, records that were 53 s late were omitted: 282 of 600 rows.
- **Cause:** The window was compared with the epoch's start.
- **Fix:** It is compared with the epoch's end.
- **Test:** `EpochFollowerTest.TheRevisionWindowBeginsAtTheEndOfAnEpoch`.
- **Cost:** An incomplete epoch's log stays one epoch longer.
