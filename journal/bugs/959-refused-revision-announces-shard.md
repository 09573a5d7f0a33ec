# Bug 959: a refused revision announced its shard

**Found by:** a reviewer (a model), by reading.

**Symptom:** If another revision with the same number had just been published, `publish` was refused, but the announcement of its
added shard stayed. From that shard's first epoch, the collectors would have stored and served nothing until it was published again.

**Cause:** `accept_revision` saved the announcement before it compared the revision's number.

**Fix:** Only a revision whose number exceeds the stored one is announced.

**Test:** `StoredRevisionTest.RefusedRevisionAnnouncesNoShard`, which fails with the fix disabled. `RevisionThatLosesARaceAnnouncesNoShard` expects the failure of the remaining case.

**Considered:** A lock in the collector would order only requests to that collector, and commands already lock their directory, so a race needs two
administration directories. Storing the revision first would bring back bug 1. Only agreement on revisions among the collectors would close the race, and `publish` is promised to need one collector.

**Cost:** None. A competing revision that arrives during the announcement still leaves it behind, as a lost quorum does in
[bug 1](1-late-shard-counts-twice.md), and publishing again resolves both.

## Closed by [one signed revision](../one-revision.md)

The announcement names its revision, and the winner voids it. See `PublicationTest.RevisionThatLosesARaceLeavesOnlyAVoidAnnouncement` and `LateShardTest.AnnouncementIsVoidOnceAnotherRevisionHasWonItsNumber`.
