# Bug 703: clients stayed with a collector whose disk had failed

**Found.** The clients tester (a model) made one collector's file system return EIO. Commands exited with 1 although two collectors could answer.

**Cause.** The client moved on only after status 503, and a search sent status 200 before it read any file.

**Fix.** A streamed response sends its status with its first bytes, so an earlier error has its own status. The client tries the other collectors after status 500, and, unless it is the last, leaves one whose `/healthz` states `disk_stalled` (bug 702).

**Test.** `FailsOverAfterAnInternalError` and `FailsOverFromACollectorWhoseDiskHasStalled` in `tests/common/api/server_test.cc`. Both failed with the client's failover disabled.

**Cost:** A request that fails everywhere runs once on each collector. A failure after the first row still ends the command with status 1, as documented.

**The collector's part.** It answers with status 503 if a route fails while its disk has an error, or needs a stalled disk. Both cases of `ApiHostTest` failed with that removed.

**Later runs:** In two of five runs of the script on the code of 0.6.0, the first query after the failure exited with 1 and "stream truncated". The other 13 commands passed each time.
A search sends nothing before its first row, so that collector had presumably served some epochs from memory, which is the documented failure above. It may also have died of bug 25; its log was not kept.
