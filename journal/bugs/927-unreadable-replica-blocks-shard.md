# Bug 927: one unreadable disk and a power loss stopped the shard

**Found by:** the tester of the storage fixes (a model).

**Symptom:** Both intact replicas stayed `catching_up` and answered with status 503, and nothing named the disk.

**Cause:** The fix of [bug 218](218-read-error-drops-records.md) made every catch-up wait for a peer's unreadable
epochs, while that peer's repair waited for caught-up peers.

**Fix:** A starting replica waits only for the epochs that its own disk lacks. Its error names the peer, and that peer's
`/v1/replica` names the file.

**Test:** `ReadErrorTest.TwoIntactReplicasServeAfterAllRestart`; three of its four cases failed before the fix.

**Cost:** If a second disk is outdated and holds only a part of such an epoch, answers omit what the unreadable disk alone
holds, until it is readable and, at worst, scrubbed.

## While every read keeps failing

The peers' catch-up took about two seconds for each epoch on an overloaded machine. Reading the code gave three causes:

| Cause | Fix | Test |
|---|---|---|
| A catch-up took one round trip for each epoch that the peer lacked, and the peer read up to 32 indexes for each. | One reply settles all epochs that it lists. | `ShardTest.CatchUpWithAPeerThatLacksEveryEpochTakesFewRoundTrips` |
| The replica copied and lost the same objects again and again. Each loss raised its incarnation, and its disk filled. | A copy for an unreadable epoch counts only if it can be read back. | `UnreadableReplicaTest.StopsCopyingWhatItLosesAtOnce` |
| A peer that lacked an epoch waited until the replica could read it, even with all of its objects. | The replica lists the unreadable ids, and the peer waits only for those. | `UnreadableReplicaTest.WipedPeerServesOnceItHoldsTheUnreadableObjects` |

The first two tests fail with all three fixes disabled. The third passes then, probably because the repeated copies make the epoch
briefly readable. The tester's script also passed in one run before these fixes.

**Cost:** Two new fields, which 0.5.0 ignores. If the unreadable ids are unknown, a peer that starts without the epoch still
answers for it with status 503, because the unreadable disk may hold the only copy of a saved record.
