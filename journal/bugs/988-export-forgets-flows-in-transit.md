# Bug 988: a TCP export listed no lost flows if its session ended before the next send

**Found by:** the clients tester (a model).

**Symptom:** The receiver died with an epoch unread. After SIGTERM, or one failed poll of the collectors, 300 of 300 flows were neither received nor listed.

**Cause:** Only a send, or the orderly end of a run, read the socket's error. With `--follow`, a session ends only by an exception.
By reading, a reservation also ended while its rows were in the send buffer, where a power loss discards them.

**Fix:** However a session ends, it confirms its last rows or lists them. A reservation ends once TCP has an acknowledgement for every byte.
A retry after `ENOBUFS` now honors a stop signal too; that has no test.

**Test:** `ListsTheFlowsOfAFailedReceiverIfTheCollectorsFailBeforeTheNextSend`, `AStopListsTheSentFlowsOnlyIfTheReceiverHasFailed` and
`SyncWaitsUntilTheReceiversHostHasEveryByte`. All three failed with the fixes disabled.

**Cost:** A network export stops 0.3 s later, and TCP waits one round trip for every 32,768 flows. A receiver that fails after the export has closed
the connection, or before a crash of the export, still leaves no trace; see [bug 20](20-ipfix-limits.md).
