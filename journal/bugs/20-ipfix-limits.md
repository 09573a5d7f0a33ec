# Bug 20: an IPFIX receiver keeps too high a counter, or misses flows

- **Found by** a review of the documents (by a model).
- **How it showed:** By reading: a late record can lower a flow that was sent, a crash leaves doubtful flows, and messages in transit are lost. Only a crash's flows were listed.
- **Cause:** IPFIX counters are unsigned deltas, and it has no acknowledgements (RFC 7011).
- **Fix:** Each revision writes the excess of its lowered and removed flows to `lowered-START.csv`. A failed send lists the rows of the last two minutes of sending in `doubtful-*.csv`. A run that ends by itself now waits for the kernel's verdict on its last message, where it used to exit with 0.
- **Why the receiver cannot be corrected:** It adds unsigned values, so no message lowers a sum, and sending only final epochs would not help, because a record can arrive at any later time. The sender sees the same events whether the receiver stored its last message or failed just before, so repeating the message counts twice in one case, and omitting it loses flows in the other. A datagram that is dropped without an ICMP error leaves the sender no trace to list. A file destination loses nothing.
- **Test:** `ListsTheExcessOfLoweredAndRemovedFlows` and `ListsTheFlowsThatWereInTransitWhenTheReceiverFailed` check the lists, and expect the failure of the receiver's counters. `ReportsAFailureAfterTheLastMessage` checks the end of a run. All three failed with the fix disabled.

**Cost:** A revision that lowers a flow reads its epoch's raw records, because the log has no keys. A network export keeps up to 295,000 rows in memory, and its run ends 0.3 s later. After a restart of the receiver, the list also has flows that did arrive.

## Without address translation

After one router's partition, its late records lowered rows that had been sent, and the receiver's totals exceeded the truth.

- **Why a row falls:** Merge drops a whole part that may share a packet with the previous epoch, so a late record of that epoch lowers the next one. The choice of a first pass can also change. Each revision is within the truth, but a sum of rows from different revisions need not be.
- **Why the export exceeded the truth:** It offset an excess only against the two adjacent epochs. Suppose that a packet moves from epoch 2 to epoch 1, while epoch 2 grows by other packets and epoch 3 falls. Epoch 1 sees no excess and sends the packet again. Epoch 2 then withholds its growth against epoch 3, so it keeps its former count, which includes that packet.
- **A wrong guess:** By reasoning about two epochs, the export looked safe, and the excess only an excess over the rows. A random test with merge's own selector disproved that at once: 119 of 3,000 flows were too high when six epochs arrived together.
- **Fix:** A flow grows only once no open epoch has an excess of it. Its sent total is then at most a sum of current rows. An epoch with an excess keeps its log for the whole revision window. The same test now finds no flow too high, and none below its rows.
- **Options not taken:** Sending only complete epochs delays the whole export by the revision window while any router is down. Merge cannot keep an earlier choice, because it must give the same rows for any order of arrival.
- **Test:** `LateRouterExportTest`.
- **What remains:** Packets that a late translation record removes, and an excess whose epoch leaves the revision window while the late router still uploads.
