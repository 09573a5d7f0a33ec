# Bug 503: a follower skipped the epochs before the first one that it listed

- **Found by** the clients tester (a model).
- **How it showed:** After an outage of the collectors, routers uploaded their newest epochs first. The follower output none of the 1,799 flows of the three earlier epochs, and gave no notice.
- **Cause:** The first marked epoch served as the position, so all earlier ones counted as final. It also bounded the record counts behind the notice of late records.
- **Fix:** The saved start of the period ([502](502-follow-from-now.md)) is the position until an epoch leaves the revision window, and bounds the record counts until one is erased.
- **Test:** `test_epoch_that_is_saved_after_a_later_one_is_output_or_reported`, whose two cases fail with 0.5.0, and `EpochFollowerTest.OutputsAnEpochThatIsSavedAfterALaterOne`.
- **Cost:** State format 3. Epochs that 0.5.0 has skipped stay skipped.
