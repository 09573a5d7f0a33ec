# Bug 19: the export sends misdated epochs and never the real ones

- **Found by** a review of the documents (by a model).
- **How it showed:** By reading: epochs that were exported while all clocks were ahead stay final, so their real flows are never sent.
- **Cause:** The state identifies an epoch by its start time alone.
- **Fix:** None. This bug is open.
- **Test:** `EpochFollowerTest.OmitsTheRealRecordsOfAnEpochThatFastClocksDated` expects the failure.
- **Considered:** Reopening those epochs when the clocks return sends a flow twice if the step back was the error, or if the collectors keep both recordings in doubt. It is safe only for an epoch whose misdated records equal the count that was exported. That is untried.
