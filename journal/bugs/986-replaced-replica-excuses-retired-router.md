# Bug 986: A replaced replica could close a period that lacked a retired router's records

Found by reading (a model), and confirmed by a unit test.

**Cause.** A retired router without any manifest is excused, and only the replica's own epochs were searched. A replaced replica copies the
newest epochs first, so it could serve the period before it had that router's manifests.

**Fix.** That search reads a quorum.

**Test.** `StoppedRouterClosingTest.AReplicaThatLacksEarlierEpochsExcusesNoRetiredRouter` failed before the fix.

**Cost:** Such a closing gets status 503 unless two running replicas hold all retained epochs up to the gap.
