# Bug 224: restarts beside a down replica lost its retention vote

**Found by:** the durability tester (a model).

**Symptom:** After both survivors had restarted in order, queries from the oldest epoch got status 503 on both.

**Cause:** Peers' votes were only in memory.

**Fix:** Each replica saves the boundary; see [bug 206](206-replaced-replicas-forget-expiry.md).

**Test:** `ExpiryTest.SurvivesHandoversBesideADownReplica`, which failed before the fix.

**Cost:** That of bug 206.
