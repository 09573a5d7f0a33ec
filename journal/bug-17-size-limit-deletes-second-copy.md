# Bug 17: a size limit can delete one of only two copies (open)

**Found by:** a model, from `history-check.md`.

**Trigger:** One replica is away for longer than another's size limit holds epochs, and the third then loses its disk
before the first has caught up. The objects of the deleted epochs are lost.

**Why it is open:** Retention deletes a prefix of the epochs, so it already deletes those with three copies first. After
that, every remaining object has two copies, and the small replica can only delete one or stop saving. With the third
away, the second choice stops the whole shard, and the spools then lose new records without any further fault. An operator
who prefers that sets a limit above the disk's size. No code was changed.

**Rejected on paper:** Expiring the affected epochs after the disk loss would state the loss, but would also hide what the third
replica holds of them.

**Test:** `ExpiryTest.SizeLimitAndALostDiskLoseWhatAnAbsentReplicaLacks` expects the failure. The simulation's checker no
longer exempts an object that a restored spool supplies during a read, so a rare seed may show this bug.
