# Bug 927: one unreadable disk and a power loss stopped the shard

**Found by:** the tester of the storage fixes (a model).

**Symptom:** Both intact replicas stayed `catching_up` and answered with status 503, and nothing named the disk.

**Cause:** The fix of [bug 218](bug-218-read-error-drops-records.md) made every catch-up wait for a peer's unreadable
epochs, while that peer's repair waited for caught-up peers.

**Fix:** A starting replica waits only for the epochs that its own disk lacks. Its error names the peer, and that peer's
`/v1/replica` names the file.

**Test:** `ReadErrorTest.TwoIntactReplicasServeAfterAllRestart`; three of its four cases failed before the fix.

**Cost:** If a second disk is outdated and holds only a part of such an epoch, answers omit what the unreadable disk alone
holds, until it is readable and, at worst, scrubbed. An epoch that a restarted intact replica lacks still gets status 503.

**Still open:** While every read keeps failing, that replica copies and loses the same objects again and again, and its
peers' catch-up with it is slow: about two seconds for each epoch with an unoptimized build on an overloaded machine. The
tester's script, which waits 12 s, passed in two runs on tmpfs and failed in four on a busy disk. The cause of the
slowness was not established.
