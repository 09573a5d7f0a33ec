# Bug 104: A key rotation lost the flows in transit

**Found by:** the history tester (a model). After `rotate-key`, 33 of 5,000 flows had no record, at coverage 1.

**Cause:** All routers changed the key at the epoch boundary. A packet that passed some routers before it and the
others after it could have no owner.

**Fix:** In the last guard interval, a router also records what it owns under the next key. The two keys give a flow two
owners, so each version that is planned while a rotation is pending publishes a second number for those records.
`/v1/versions` lists it with the cause `next_key`. No checker has an exemption.

**Test:** `HashKeyTest.RecordsUnderBothKeysInTheGuardIntervalBeforeARotation`, which failed before the fix.

**Cost:** Flows with a packet in that interval can take a second slot. Two new protocol fields. The fix needs an upgraded
leader and upgraded routers.

**Failed and rejected attempts:** aa154d0 added 1,000,000,000 to the version. No controller had published that number, so
the oracle and the history checker rejected it, and it was reverted. A separate version with a cutover at the rotation
would need a leader in the last seconds before it.
