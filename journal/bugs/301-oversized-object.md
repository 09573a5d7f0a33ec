# Bug 301: an object above the message limit ended collectors

**Found by:** the storage and billing testers (models).

**Symptom:** A closing of 83 MB was stored, and each collector that held it exited whenever a peer requested it.

**Cause:** `write_quorum` stored any size, a copy was one message, and the transport throws above 64 MiB.

**Fix:** `ReplicatedStore::write_quorum` refuses content above `kMaxObjectBytes` before it stores anything. An oversized
object that is already stored is copied in parts of 4 MiB, which the receiver requests one at a time. Skipping it would
have left every catch-up of the permanent partition unfinished. Billing splits large closings separately.

**Test:** `tests/collector/replication/large_object_test.cc`; both cases failed before the fix.

**Cost:** Two new replication messages. A 0.5.0 peer receives an oversized object only after its upgrade. The sender
verifies the whole object for each part.

**Upgrade:** In one run, release 0.5.0 closed 200,000 bills and two collectors exited. The fixed programs then started
on the same directories, became healthy, and each held all 94 MB of the permanent partition.
