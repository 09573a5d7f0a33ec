# Bug 16: after a wipe with clocks set back, answers lacked saved records (partly open)

**Found by:** the seeded simulation; a model listed it from `retention-and-clocks.md`.

**Symptom:** A wiped replica and a peer that had been cut off answered for an epoch without the records that the third held.

**Cause:** A replica catches up only on epochs that began before its start. With both clocks behind, that epoch seemed to
begin later.

**Fix:** Each replica states how far its clock, or its records, had come before a step back. A replica that started without
records answers for those epochs only after copying them from both peers. It still acknowledges new objects in them.

**Test:** `RepeatedEpochTest.WipedReplicaSavesButDoesNotServeItWithoutBothPeers`, which fails with the fix disabled.

**Cost:** After a wipe beside a down replica, the repeated epochs get status 503. One new field, which 0.5.0 ignores.

## Restarts and backups

The step was known only in memory, and the rule applied only to a disk without records, because it would otherwise have applied to every crash.

**Fix:** A replica that is caught up saves the latest epoch that any clock of its shard has reached, and states the step after a restart too.
The rule now applies whenever a peer states a later epoch than the replica's own directory does. That tells an intact disk from an empty one, a backup and an
unfinished refill.

**Test:** `RepeatedEpochTest.IsNotServedAfterARestartOfEitherReplica` and `IsNotServedFromARestoredBackup`, which failed before the fix.
`IsServedAfterACrashWithAnIntactDisk` covers the other side. It failed too, because an intact disk without records counted as empty.

**Cost:** One empty file is synced per epoch. A clock that was ahead is remembered until that time has passed. Until then, a replica that starts beside a down
one with an empty or restored disk, or before the step, saves new epochs but serves them only once the third is back.

**Still open:** If the running peer was stopped or catching up while the clocks showed the later time, neither replica has any
trace of it. They cannot tell this from a replaced disk beside a down replica, which must serve new epochs.
`RepeatedEpochTest.IsServedIncompleteIfTheOtherReplicaWasStoppedThroughout` expects that failure. A backup from the last
epoch before the step looks like an intact disk, which `IsServedIncompleteFromABackupOfTheLastEpochBeforeTheStep` expects. It may lack late
uploads of any epoch, so only refusing all repeated epochs after every crash beside a down replica would be safe. After a clock that was weeks ahead,
that refuses weeks of new records.

## Admitted time

With [admitted time](../admitted-time.md), a step back repeats no epoch, so the rules above and the file per epoch are deleted. A backup is safe too.

**Still open:** Both running replicas have clocks that are behind, one is wiped, and the other was stopped throughout and has booted since.
`RepeatedEpochTest.IsServedIncompleteIfTheOtherReplicaWasStoppedThroughoutAndHasBooted` expects that failure.
