# Bug 1060: a node that `reset-clock` misses brings its future epochs back (open)

**Found by:** a model, from the design of [admitted time](../admitted-time.md).

**Symptom:** After two replicas are reset, the third copies its future epochs back to them. A router that is not reset uploads its spooled ones, and goes on dating traffic
in the future while its clock slews. Those epochs later hold two recordings. A missed replica also keeps its expiry marker, and omits saved epochs before it from its own answers.

**Cause:** A reset changes one data directory. No object states that a period was dated wrongly, so a reset replica looks like one that lost data, and repair restores it.

**Test:** `ClockStepTest.AReplicaThatMissedTheResetBringsNoFutureEpochBack` and `ExpiryTest.AMarkerFromAWrongTimeOnAReturningReplicaExpiresNothing`
expect the replica's failures. The router's case has no test.

**Rejected on paper:** Refusing epochs that have not begun only delays the copy until they begin. A fix needs a replicated record of the reset, and a way to tell the
objects that were dated before it from the later ones of the same epoch.
