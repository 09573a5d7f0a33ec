# Bug 902: postponing an added shard doubled one epoch's rows and bills

**Found by:** a tester (a model).

**Symptom:** The operator started the new collectors, published too late, and raised `first_epoch` as `publish`
instructs. The epoch before the shard's first then had 400 rows for 200 flows.

**Cause:** The new collectors treated their unpublished `first_epoch` as fixed and refused the revision. They served
their copy of the preceding epoch, which exists only for merge, as their own.

**Fix:** A collector of an added shard accepts another `first_epoch` until it has installed a revision that lists the
shard, and its replica applies the value. A query also asks each other shard only for the epochs from that shard's first.

**Test:** `tests/cluster/test_postponed_shard.py` and `LateShardTest.PostponedShardDoesNotServeTheEpochBeforeIt`. No test
isolates the query's clamp. The tester's script now gives 200 rows and 25,600 billed bytes for every epoch.

## A new collector that misses the revision

It kept the former value for the requests sent to it.

**Fix:** An added collector defers uploads and refuses reads of timed epochs until a revision, or the files of a collector
of shard 0, confirm its `first_epoch` (`ShardConfirmation`).

**Test:** `LateShardTest.AddedReplicaNeitherStoresNorServesUntilItsFirstEpochIsFinal`, which fails with the fix disabled.

**Cost:** If the shard was added by copying files, its collectors wait at each start for one report of shard 0, about 5 s.
