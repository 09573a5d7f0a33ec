# Bug 929: rolling restarts with higher limits no longer undo an expiry (open)

**Found by:** the tester of the storage fixes (a model).

**Symptom:** After two size limits had expired epochs that the third replica held, removing `first-retained-epoch/` from
one replica at a time brought nothing back. Release 0.5.0 served them again.

**Cause:** Since the fix of [bug 206](bug-206-replaced-replicas-forget-expiry.md), two peers teach the boundary to a
replica without a marker. They cannot tell that procedure from a replaced disk.

**State:** No fix was attempted. docs/retention.md has a procedure that stops all three replicas, which
`ExpiryTest.RemovingEveryBoundaryBringsBackWhatTheThirdReplicaHolds` checks.
