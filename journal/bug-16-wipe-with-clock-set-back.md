# Bug 16: after a wipe with clocks set back, answers lacked saved records (partly open)

**Found by:** the seeded simulation; a model listed it from `retention-and-clocks.md`.

**Symptom:** A wiped replica and a peer that had been cut off answered for an epoch without the records that the third held.

**Cause:** A replica catches up only on epochs that began before its start. With both clocks behind, that epoch seemed to
begin later.

**Fix:** Each replica states how far its clock, or its records, had come before a step back. A replica that started without
records answers for those epochs only after copying them from both peers. It still acknowledges new objects in them.

**Test:** `RepeatedEpochTest.WipedReplicaSavesButDoesNotServeItWithoutBothPeers`, which fails with the fix disabled.

**Cost:** After a wipe beside a down replica, the repeated epochs get status 503. One new field, which 0.5.0 ignores.

**Still open:** If the running peer has restarted since the step and holds no record of that time, neither replica has any
trace of the later time. They cannot tell this from a replaced disk beside a down replica, which must serve new epochs.
`RepeatedEpochTest.IsServedIncompleteIfTheOtherReplicaWasStoppedThroughout` expects that failure. A disk that is restored
from a backup, or a second start during the refill, is not covered either: the rule would then apply to every crash.
