# Bug 105: A drained router stopped with the only copy of its open epoch

**Found by:** the history tester (a model). After `drain` and SIGTERM, 294 of 2,000 flows were missing.

**Cause:** A stopping router only spooled the open epoch, for a next process that a retired router never has.

**Fix:** A router without ranges uploads before it exits. Other routers do not, because the wait would lengthen the
gap of a restart.

**Test:** `test_drained_router_uploads_its_open_epoch_before_it_exits`, which failed before the fix.

**Cost:** Such a stop takes up to 5 s if the collectors are unreachable, and the epoch then stays in the
spool with a warning. No fix exists for that case: the router has nowhere else to put it, and its next start uploads it. `drain` itself still returns before the upload.
`test_drained_router_leaves_no_epoch_on_its_host` is expected to fail.

**Second fix:** The original script showed the bug again on a busy machine. `drain` returns when the leader has deactivated the former version, and the router
may still hold that version then. It now looks only at its newest one. `RouterTest.IsDrainedOnceItsNewestVersionHasNoRange` failed before.
