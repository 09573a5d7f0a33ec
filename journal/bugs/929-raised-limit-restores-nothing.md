# Bug 929: rolling restarts with higher limits no longer undo an expiry

**Found by:** the tester of the storage fixes (a model).

**Symptom:** After two size limits had expired epochs that the third replica held, removing `first-retained-epoch/` from
one replica at a time brought nothing back. Release 0.5.0 served them again.

**Cause:** Since the fix of [bug 206](206-replaced-replicas-forget-expiry.md), two peers teach the boundary to a
replica without a marker. They cannot tell that procedure from a replaced disk.

**Fix:** A replaced disk is empty, whereas that procedure leaves epochs without a marker. A replica that starts so asks its
peers to withdraw their adopted votes. Each does so only for the epochs that it holds, so a needless request expires
nothing and revives no empty epoch. Promise S16 and the former procedure in docs/retention.md hold again.

**Test:** `ExpiryTest.RemovingOneMarkerAtATimeBringsBackWhatTheThirdReplicaHolds`, which fails with the fix disabled.
`RemovingAMarkerKeepsEpochsExpiredThatNoReplicaHolds` guards the fix of bug 206.

**Cost:** One new field, which 0.5.0 ignores. No boundary is adopted while such a replica starts, for at most two epochs.
