# Bug 961: an unreadable coverage cache file ended the collector at every read

**Found by:** the code review's tester (a model), by reading. A unit test with a truncated mapping confirmed it.

**Symptom:** SIGBUS at each request for that period, because nothing removed the file.

**Cause:** Cache files of 64 KiB or more are mapped, and the coverage files were hashed without a check that their pages are readable.

**Fix:** An unreadable file counts as damaged, and is recomputed. The overlay, the only other such file, had the check.

**Test:** `UnreadableCacheTest.CoverageFileCountsAsDamaged`, which dies of SIGBUS with the fix disabled.

**Cost:** One system call per file.
