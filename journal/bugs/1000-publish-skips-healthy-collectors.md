# Bug 1000: `publish` tried no other collector if one more node reported to the full one

**Found by:** the operator tester (a model), as a gap in the fix of [bug 964](964-publish-with-one-full-disk.md).

**Symptom:** One router reached only the collector whose disk was full. `publish` exited with 1, and a revoked token stayed valid.

**Cause:** It tried only the collectors with the greatest number of reporting nodes.

**Fix:** It then tries those of shard 0 to which more than half as many nodes report. A new shard's collector is no substitute, because it would not announce its own shard.

**Test:** `SelectCollectorsTest.KeepsCollectorsToWhichAFewNodesDoNotReport`, which failed with the fix disabled.

**Cost:** None. `publish` still exits with 1 there, because it names the full collector as behind.
