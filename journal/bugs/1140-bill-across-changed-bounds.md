# Bug 1140: a bill can count a packet twice after the timing bounds change

**Symptom:** A customer with 1,020 bytes is billed 1,030, after `path_delay_ms` rises from 150 to 400 between two epochs.

**Cause:** Saved totals keep the result of the former bounds, and the next epoch's merge assumes the new ones for both epochs.
It concerns one boundary per change, and only the first parts of flows that are recorded with several TTLs there.

**Still open:** Computing the retained epochs' totals again would move that boundary to the oldest of them, because totals outlive flows.
The bounds must [belong to their epoch](../merge-on-arrival.md#settings-that-belong-to-their-epoch).

**Test:** `BillingTest.BillsNoPacketTwiceAcrossAChangeOfThePathDelay` expects the failure.
