# Bug 104: A key rotation lost the flows in transit

**Found by:** the history tester (a model). After `rotate-key`, 33 of 5,000 flows had no record, at coverage 1.

**Cause:** All routers changed the key at the epoch boundary. A packet that passed some routers before it and the
others after it could have no owner.

**Fix:** In the last guard interval, a router also records what it owns under the next key. Each packet in transit
then has its owner under that key.

**Test:** `RouterTest.RecordsUnderBothKeysInTheGuardIntervalBeforeARotation`, which failed before the fix.

**Cost and limits:** Flows with a packet in that interval can take a second slot. Those records have their version
plus 1,000,000,000, so that no flow is recorded twice under one number. Stating a gap instead was rejected: it would
lose the flows, and lower the epoch's bound to 0.
