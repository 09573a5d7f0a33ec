# Bug 512: a follower retracted flows that had expired

- **Found by** the answers tester (a model).
- **How it showed:** 143 of 300 real matches were printed as `removed` once one shard had deleted their epoch.
- **Cause:** The remaining shards gave a new revision and a partial answer.
- **Fix:** `/v1/epochs` states the last expired epoch. A follower asks after reading the rows, and leaves an expired epoch as printed. The export had the same mistake: it took the deleted bytes for moved ones, and withheld them from the next epoch.
- **Test:** `test_expiry_on_one_shard_removes_no_row` and `ExporterTest.BytesThatExpiredAreNotWithheldFromTheNextEpoch`. Both failed with the check of expiry disabled.

**Cost:** One more listing per revised epoch.
