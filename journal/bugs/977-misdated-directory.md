# Bug 977: A router lost a misdated spool file if its copy failed, and kept the others without a limit

**Found by:** a reviewer (a model), by reading the fix of [111](111-clock-step-deletes-spool.md). Both were confirmed with tests.

**Cause:** The copy to `misdated/` and the removal of the original were separate tasks, and the second ran whatever the result of the first. Nothing removed a copy.

**Fix:** One task copies and removes. After a failure it removes the partial copy, and is repeated every quarter of an epoch. The directory keeps its newest files up to `--spool-mib`.

**Tests:** `SpoolTest.MisdatedFileIsKeptUntilItsCopyIsWritten` and `OldestMisdatedFilesAreRemovedBeyondTheSpoolLimit`. Both failed before the fix.

**Cost:** If the router restarts before the copy succeeds and the file's epoch has begun, the file is uploaded. That epoch then has two recordings and a `clock_error` gap.

The directory and both tests were deleted with the change to [admitted time](../admitted-time.md).
