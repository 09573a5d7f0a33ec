# An interrupted copy hid the newest version

**Found by:** the simulation, in `shard-outage`. A collector confirmed a deactivated version to a starting router.

**Cause:** After an outage of several epochs, a collector copied the active versions into the open epoch, oldest first. A reader looked at earlier epochs only
if the recent ones had no version. Between two writes, it therefore took the older version for the newest.

**Fix:** The newest is copied first. A reader that lacks the oldest active version after an outage also reads the earlier epochs.

**Test:** `RecentVersionsTest.InterruptedCopyAfterAnOutageHidesNoActiveVersion`, which failed before the fix.

**Cost:** One more read in the two epochs after such an outage.
