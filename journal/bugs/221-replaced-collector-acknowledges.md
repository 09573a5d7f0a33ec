# Bug 221: a replaced collector that resumed acknowledged records

**Found by:** the durability tester (a model).

**Symptom:** Records that the old process and one peer had acknowledged were missing from the answers of the replacement
and the other peer.

**Cause:** A process raised its incarnation above any that a writer knew. That was meant for a start with an earlier
clock.

**Fix:** A process that has completed its start and learns of a greater incarnation treats every epoch as lost, so it
acknowledges and serves nothing until both peers know its new incarnation and it has copied from both.

**Test:** `ReplicationTest.ReplacedProcessThatResumesAcknowledgesNothingWithoutBothPeers`, which failed before the fix.

**Cost:** Two running processes with one index interrupt each other, so that replica may acknowledge little until one is
stopped.

## A process that is replaced before it reaches a peer

It still counted as starting, and took the epochs since its start for its own. A starting process that learns of a greater
incarnation now repeats its start: every epoch that has begun by then needs both peers.

**Test:** `ReplicationTest.ProcessThatIsReplacedBeforeItReachesAPeerOmitsNoSavedRecord`, which fails with the fix disabled.

**Cost:** After a restart with an earlier clock beside a down replica, up to two more epochs can need that replica.
