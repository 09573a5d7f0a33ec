# Bug 19: the export sent misdated epochs and never the real ones

- **Found by** a review of the documents (by a model).
- **How it showed:** Epochs that were exported while all clocks were ahead stayed final, so their real flows were never sent. If such an epoch was still open, its log was subtracted from the real flows.
- **Cause:** The state identified an epoch by its start time alone.
- **Fix:** `/v1/epochs` can list the router processes of an epoch's served or misdated records. Before each output, the state saves one of them and the number of records. Once the misdated records include that process and reach that number, the epoch is reopened, and an export empties its log. If the collectors later serve those records again, the epoch becomes final. Epochs without output that a step has skipped are reopened too, also after a step of less than an hour, or a stop that spans the correction. `query --follow` uses the same code.
- **Rejected:** Equal counts alone. A clock that steps back gives an exported epoch a second recording, which has the same size under steady traffic, so the real flows would be sent twice.
- **Test:** `MisdatedFollowerTest`, `OutputsThePeriodThatAShortStepHasSkipped`, `MisdatedFlowsAreNotSubtractedFromTheRealOnes`, and `test_export_sends_the_real_records_after_the_misdated_ones` on real collectors. With the fix disabled, all failed but the two that expect no output.
- **Still open:** The receiver keeps the misdated flows, as IPFIX cannot retract them. If the collectors keep both recordings of a final epoch, its deleted log would be needed to send only the second, so a warning counts those records; `OnlyReportsASecondRecordingIfTheCollectorsKeepBoth` expects that failure. Epochs that 0.5.0 sent, or that precede the last 1,500 of the error, have no saved recording.

**Cost:** Two more listings per output epoch, and one every ten polls. `state.json` grows by about 90 bytes per counted epoch.

## Admitted time

With [admitted time](../admitted-time.md), a step of the clocks misdates nothing. Only a wrong time that two collectors admitted does, and `reset-clock` can delete its records.
The follower reopens an epoch when the recording that it has output is replaced, and no longer reads lists of misdated records. The receiver still keeps the flows that it got.
