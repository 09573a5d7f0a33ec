# Bug 502: `--follow --from now` never output a flow

- **Found by** the clients tester (a model).
- **How it showed:** 0 of 1,801 rows, with status 0.
- **Cause:** Each poll sent the text `now` again, so the period was always empty. Other ages moved too, until a first epoch was listed.
- **Fix:** The follower resolves `--from` to the time that it meant at the command's start, and saves it. That time is the collector's clock minus the command's age on `CLOCK_BOOTTIME`.
- **Test:** `EpochFollowerTest.FromNowStartsWithTheEpochOfTheLaunch` and `AnAgeRefersToTheLaunchAlthoughCollectorsAnswerLater`.
- **Cost:** One more request at the start. The state has format version 3, which 0.5.0 refuses.

We rejected the client's wall clock: 0.5.0 used the collector's, so a client that is an hour ahead would have begun to skip an hour. Our first version ignored `--from` as soon as a start was saved,
so a mistyped future time could not be corrected. Until an epoch is marked, the earlier of the saved and the given time now applies.
A first run that never reaches a collector saves no start.
