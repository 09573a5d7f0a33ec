# Bug 1007: a restarted router was told of its predecessor's clock error

**Found by:** the reviewer of the router fixes (a model). It is a regression from the fix of [bug 38](38-unknown-clock-error.md), and was never released.

**Symptom:** After its clock was corrected, the new process logged an error of 3,600 s. By reading, its epoch then had a false `clock_error` gap.

**Cause:** The leader kept a router's readings across its processes.

**Fix:** The readings belong to one process.

**Test:** `ClockCheckerTest.ProcessWithACorrectedClockIsNotToldOfTheErrorOfItsPredecessor`, which failed before the fix.

**Cost:** None.
