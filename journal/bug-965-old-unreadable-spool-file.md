# Bug 965: An old unreadable spool file withheld two manifests after every restart

**Found by:** a tester of the operator's procedures (a model). The port bill had 2,560 of 5,120 bytes, and the period could not be closed.

**Cause:** Since the fix of [930](bug-930-unread-spool-claims-complete.md), a process's first manifests waited for any unread file, because its epoch is unknown.
Removing the file did not end that wait either, nor the `first_pending_epoch` of 0, until the next restart.

**Fix:** A process notes beside the file when it first found it unreadable. Only manifests up to the epoch after that one wait. A removed file is forgotten.

**Tests:** `SpoolTest.UnreadFileOfAnOlderProcessDelaysNoManifest` and `RemovedUnreadFileIsNoLongerPending`.

**Cost:** A new, empty file in the spool. The first start that meets the file still withholds two manifests, since it may hold their
predecessors. `first_pending_epoch` stays 0 while the file exists, because its records may still arrive. Only the router's log names the file.

Both tests fail with the fix reverted. `NewlyUnreadFileDelaysNoManifest` shows the first start as an expected failure.
