# Bug 20: an IPFIX receiver keeps too high a counter, or misses flows

- **Found by** a review of the documents (by a model).
- **How it showed:** By reading: a late record can lower a flow that was sent, a crash leaves doubtful flows, and messages in transit are lost.
- **Cause:** IPFIX counters are unsigned deltas, and it has no acknowledgements (RFC 7011).
- **Fix:** None is possible within the protocol. No message lowers a counter. After a crash the sender cannot learn whether its last message arrived, so it must either repeat or omit it; it omits it and lists its flows. A file destination has neither loss.
- **Test:** `ExporterTest.AKilledProcessLosesOnlyOneMessage` and `BytesThatMoveBetweenEpochsAreExportedOnce` bound the effects. No test expects a failure.
