# Bug 25: a file that became unreadable after its verification ended the collector (partly open)

**Found by:** a model, from `collector-replication.md`.

**Symptom:** A mapped file was truncated, or an evicted page became unreadable, between the check of a section and its use.
The process ended with SIGBUS. A scan that waits for a slow client kept that window open for minutes.

**Cause:** Scans read the verified sections from the mapping.

**Fix:** Queries, index builders and billing copy each section of a batch and of its overlay when they verify it, and release the
copies with the batch. A section that fails later starts the usual repair.

**Test:** `ResourceFailureTest.ScanSurvivesTheTruncationOfItsBatch`, which dies of SIGBUS with the fix disabled.

**Cost:** One copy of each section that a scan reads, and one more system call for it. This was not measured.

**Still open:** A merge, a read of an index file and a copy to a peer still use the mapping after its check, and so does the copying itself.
A merge holds two whole epochs, so copies would turn reclaimable memory into [bug 26](bug-26-merge-memory.md). A signal
handler could map zeros over the page, but verified data would then read as zeros, and a wrong answer is worse than a restart.
`ReadableMemoryDeathTest.ProcessEndsIfAFileIsTruncatedAfterItsCheck` expects the failure.
