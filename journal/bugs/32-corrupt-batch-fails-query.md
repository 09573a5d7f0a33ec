# Bug 32: a corrupt bit failed a query although the peers were intact (partly open)

**Found by:** the history check; a model listed it from `history-check.md`.

**Symptom:** The first query that read a corrupt section ended in the middle of its rows.

**Cause:** The repair began at once, but the scan ended, and every loss invalidated each request's pinned snapshot.

**Fix:** A streamed scan waits for the repair and continues at the block that failed. A pinned snapshot is renewed after a
loss if the epochs have the same objects. Other queries fail before their first byte, so clients try the next collector.
The history check's `repair` step no longer retries.

**Test:** `test_a_streamed_answer_continues_after_a_corrupt_batch` in `tests/cluster/test_disk_faults.py`.

**Cost:** After a loss, each read of a running request takes a round trip. The repair needs both peers.

**Still open:** A query that reaches the oldest epoch fails if the shard's first expiry falls within it. Its answer has
stated that epoch as covered by then, and a shard has no margin before its first boundary. The failure is explicit, and a repeated query succeeds.
`FirstExpiryTest.EndsAQueryThatReachesTheOldestEpoch` expects it.

**Rejected on paper:** A margin before the first expiry understates coverage that is held, and a slow reader outlasts any margin. Keeping
the epoch until the query ends lets one stalled client hold up the size limit on two replicas of every shard. Accepting an expiry that follows the
epoch's scan needs each shard to say which epochs it has scanned, which the row stream of 0.5.0 cannot.
