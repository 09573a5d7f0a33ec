# Bug 1006: a stop beside a slow TCP receiver was reported as a failure and a crash

**Found by:** the reviewer of the export fixes (a model). It is a regression from the fix of [bug 988](988-export-forgets-flows-in-transit.md), and was never released.

**Symptom:** SIGTERM while the receiver was 0.3 s behind listed two minutes of delivered flows as doubtful. The reservation stayed, so the next run reported a crash.

**Cause:** The wait for acknowledgements threw at a stop signal, which skipped the reservation's deletion and counted as the receiver's failure.

**Fix:** A stop waits up to 3 s, and always ends the reservation. If bytes are still unacknowledged, it lists only that reservation's flows, with that cause.
They are lost if either host goes down next, and the export cannot know. The reviewer's script stalls its receiver until the export has exited, and expects no list at all, so it still reports one.

**Test:** `AStopEndsASyncWithoutAnError` and `AStopBesideASlowReceiverListsOnlyTheLastReservation`. Both failed before the fix.

**Cost:** A stop can take 3 s.
