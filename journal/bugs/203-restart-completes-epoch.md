# Bug 203: One process's manifest made a restarted router's epoch complete

Found by the history tester (a model). After a restart inside an epoch, the report was final and complete with 1,220 of
1,950 flows.

**Cause.** Any one manifest of a router ended the wait for it.

**Fix.** A router has delivered an epoch once a manifest reaches the epoch's end, or a later process shows that none
recorded then, by port readings of that epoch or by the manifests of the next one. Otherwise it has a `no_manifest` gap,
from which `is_final`, `is_complete` and closing all follow.

**Tests.** `CompletenessTest.AwaitsTheManifestOfARestartedProcess` and
`TheNextEpochProvesThatNoProcessFollowedEvenForASavedBlock` failed before the fix.

**Cost and limits.** Summaries and blocks have format version 3, and are recomputed after an upgrade. An epoch in which
a router stopped stays incomplete if the router misses the whole next epoch and has no port readings. The proof assumes
that a process uploads the spooled manifests of its predecessors first, which routers up to 0.5.0 do not.

The original script passes with the fix.

## Second fix

The proof now comes from any later epoch: the router's next manifest shows a process that began afterwards, and `first_pending_epoch`
shows that no upload is left. For a drained router, its fence or retirement suffices. The search reads the next 16 epochs and then about
eight per doubling of the distance, because a linear one would read every manifest of a long outage after each start of a collector. The
proof can therefore come an eighth of the downtime late.

Tests: `CompletenessTest.AManifestAfterALongDowntimeCompletesTheEpochOfTheStop` and
`ALaterManifestOfAProcessThatRecordedTheEpochCompletesNothing`.
