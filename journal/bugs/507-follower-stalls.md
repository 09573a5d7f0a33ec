# Bug 507: followers stalled after a crash beside a down collector

- **Found by** the clients tester (a model).
- **How it showed:** No new epoch was output, although `query` served it.
- **Cause:** Four requests included epochs that got status 503: the probe for the header, the listing of the window, the search for late records, and the neighbors of an exported epoch.
- **Fix:** The probe and the search may fail. If the window cannot be listed, a backward search finds the first served epoch, and no epoch leaves the window until all are served. The previous epoch is listed only if an earlier one has a log.
- **Test:** `EpochFollowerTest.OutputsServedEpochsAtOnceAndTheOthersWhenTheyReturn`. It failed with the fix disabled.
- **Cost:** Epochs are then output out of order, and their logs stay until the collector returns.
- **Failed attempt:** The first fix used bisection, and retried the whole window at every poll. Its unit test passed, but the original script still showed the bug: each refusal takes 5 s, so the search took 35 s. The test now counts the refusals.
