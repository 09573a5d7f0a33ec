# Bug 920: An added shard's collector shortened the default period of link loads

Found by a tester (a model). Without `from`, it answered with its own two epochs instead of 15.

**Cause.** The check for epochs before the shard assumed a default period of one epoch.

**Fix.** It takes the default of the routes that it guards.

**Test.** `ShardBatchesTest.AnAddedShardRefusesADefaultPeriodThatBeginsBeforeIt`.

**Cost.** For its first 15 epochs, such a collector answers with status 503, and the client asks another one.
