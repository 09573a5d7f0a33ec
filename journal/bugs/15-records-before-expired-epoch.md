# Bug 15: records were acknowledged for an epoch that had expired

**Found by:** the seeded simulation; a model listed it from `simulation.md`.

**Symptom:** Records that a clock dated before an expired epoch counted as saved, and were never served.

**Cause:** A replica refused only the epochs that it had deleted, not those whose expiry it had voted for.

**Fix:** A replica does not acknowledge an object in an epoch that its own vote excludes, and refuses it once the shard
agrees. Two votes and two acknowledgements always share a replica. If that one acknowledges first, the object's age
postpones its vote.

**Test:** `ExpiryTest.NoRecordIsSavedInAnEpochThatASecondVoteWouldExpire`, which fails with the fix disabled.

**Cost:** An upload beyond one replica's limits waits while another replica is down. Routers count refused records as lost.
