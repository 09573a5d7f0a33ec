# Bug 17: a size limit deleted one of only two copies

**Found by:** a model, from `history-check.md`.

**Symptom:** One replica was away for longer than another's size limit held epochs, and the third then lost its disk. The
objects of the deleted epochs were lost.

**Cause:** The size limit deleted the oldest epochs whether or not the peers held them.

**Fix:** It deletes an epoch only if that has expired on the shard, or if the last background comparison with each peer found
the same objects there. A peer's new incarnation voids its result. The replica still votes for the expiry, so two equal limits
work as before.

**Test:** `ExpiryTest.SizeLimitKeepsASecondCopyUntilBothPeersHoldIt` and
`SizeLimitDeletesWhatADownReplicaHoldsButNoLaterArrival`, which failed before the fix.

**Cost:** While a peer is down, the replica with the smallest limit can exceed it, up to the other's limit or a full disk. The
comparisons are kept in memory, so after a restart that also applies to epochs that the down peer holds.

**Still open:** After a failed write the replica deletes as before. Every epoch that is left then has two copies, and with the
third replica away, keeping them would stop the shard, so that the spools lose new records without any further fault. An
operator who prefers that sets a limit above the disk's size. `ExpiryTest.FullDiskDeletesWhatAnAbsentReplicaLacks` expects the failure.

**Rejected on paper:** Expiring the affected epochs after the disk loss would state the loss, but would also hide what the third
replica holds of them.

## Closed

A replica now [deletes only expired epochs](../expiry-objects.md). With a full disk and a replica away, it stops acknowledging, and routers spool.

**Test:** `ExpiryTest.FullDiskKeepsWhatAnAbsentReplicaLacksAndAcknowledgesNothing`, the former expected failure's scenario.
