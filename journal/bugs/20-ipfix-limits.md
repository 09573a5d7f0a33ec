# Bug 20: an IPFIX receiver keeps too high a counter, or misses flows

- **Found by** a review of the documents (by a model).
- **How it showed:** By reading: a late record can lower a flow that was sent, a crash leaves doubtful flows, and messages in transit are lost. Only a crash's flows were listed.
- **Cause:** IPFIX counters are unsigned deltas, and it has no acknowledgements (RFC 7011).
- **Fix:** Each revision writes the excess of its lowered and removed flows to `lowered-START.csv`. A failed send lists the rows of the last two minutes of sending in `doubtful-*.csv`. A run that ends by itself now waits for the kernel's verdict on its last message, where it used to exit with 0.
- **Why the receiver cannot be corrected:** It adds unsigned values, so no message lowers a sum, and sending only final epochs would not help, because a record can arrive at any later time. The sender sees the same events whether the receiver stored its last message or failed just before, so repeating the message counts twice in one case, and omitting it loses flows in the other. A datagram that is dropped without an ICMP error leaves the sender no trace to list. A file destination loses nothing.
- **Test:** `ListsTheExcessOfLoweredAndRemovedFlows` and `ListsTheFlowsThatWereInTransitWhenTheReceiverFailed` check the lists, and expect the failure of the receiver's counters. `ReportsAFailureAfterTheLastMessage` checks the end of a run. All three failed with the fix disabled.

**Cost:** A revision that lowers a flow reads its epoch's raw records, because the log has no keys. A network export keeps up to 295,000 rows in memory, and its run ends 0.3 s later. After a restart of the receiver, the list also has flows that did arrive.
