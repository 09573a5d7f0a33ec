# Bug 965: An old unreadable spool file withheld two manifests after every restart

**Found by:** a tester of the operator's procedures (a model). The port bill had 2,560 of 5,120 bytes, and the period could not be closed.

**Cause:** Since the fix of [930](930-unread-spool-claims-complete.md), a process's first manifests waited for any unread file, because its epoch is unknown.
Removing the file did not end that wait either, nor the `first_pending_epoch` of 0, until the next restart.

**Fix:** An empty marker file names each spool file's last epoch, and only manifests up to the epoch after that one wait. A removed file is forgotten.
A first fix wrote the marker only when a process found the file unreadable, so that process still withheld two manifests. That remains the rule for a file of 0.5.0, which has no marker.

**Tests:** `SpoolTest.NewlyUnreadFileDelaysNoManifest`, `UnreadFileOfAnOlderProcessDelaysNoManifest` and `RemovedUnreadFileIsNoLongerPending`. Each fails without its fix.

**Cost:** One more file is created and removed per epoch, without a sync. Manifests still wait for a file that may hold their predecessors, because collectors would
otherwise take its epoch for complete. `first_pending_epoch` stays 0 while the file exists, because its records may still arrive. Only the router's log names the file.
