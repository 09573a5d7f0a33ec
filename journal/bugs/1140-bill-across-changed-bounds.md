# Bug 1140: a bill can count a packet twice after the timing bounds change

**Symptom:** A customer with 1,020 bytes is billed 1,030, after `path_delay_ms` rises from 150 to 400 between two epochs.

**Cause:** Saved totals keep the result of the former bounds, and the next epoch's merge assumed the new ones for both epochs.

**Fix:** Routers state their bounds in their manifests, so the bounds [belong to their epoch](../merge-on-arrival.md#settings-that-belong-to-their-epoch).

**Still open:** Routers of release 0.6.0 state none, so a change before their upgrade has the former effect.

**Tests:** `ChangedBoundsTest`, of which `BillsNoPacketTwiceIfTheRoutersStateNoBounds` expects the failure, and `RandomMergeTest.EpochsKeepTheirStatedBoundsAndCountNoPacketTwice`.
