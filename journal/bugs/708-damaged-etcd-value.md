# Bug 708: A damaged version in etcd ended each new leader

**Found by:** the code review (a model), with one flipped bit in one member's database: 8 exits and no leader in 45 s.

**Cause:** The decoding error escaped from the campaign.

**Fix:** The leader logs it and continues from the collectors' copies, as after a loss of etcd's data.

**Test:** `ControllerRestoreTest.DamagedVersionInEtcdIsReplacedByTheCollectorsCopy`, which failed before the fix.

**Limit:** Only the range tables have a checksum, so damage that leaves a version's other fields decodable is not detected.

**Cost:** The damaged value is given up, and the leader waits for the collectors' copies.
