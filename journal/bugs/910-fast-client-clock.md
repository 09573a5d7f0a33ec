# Bug 910: a fast clock of the export's host ended the revision window

- **Found by** the clients tester (a model).
- **How it showed:** With the clock two hours ahead, records that were 6 s late were omitted.
- **Cause:** The window was measured on the client's clock alone.
- **Fix:** It uses the lesser of that and the collector's time.
- **Test:** `EpochFollowerTest.AFastLocalClockDoesNotEndTheRevisionWindow`. It failed with the fix disabled.
- **Cost:** None.
