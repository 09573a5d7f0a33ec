# Bug 25: a file that becomes unreadable after its verification ends the collector (open)

**Found by:** a model, from `collector-replication.md`.

**Trigger:** A mapped file is truncated, or an evicted page becomes unreadable, between the check of a section and its use.
The process ends with SIGBUS. Its next start finds the damage and copies the epoch from its peers.

**Why it is open:** No code was changed. A signal handler could map zeros over the page, but verified data would then read
as zeros, and a wrong answer is worse than a restart. Copying each section when it is verified would work, but changes the
lifetime of every view of a batch, overlay and index, and adds to [bug 26](bug-26-merge-memory.md).

**Test:** `ReadableMemoryDeathTest.ProcessEndsIfAFileIsTruncatedAfterItsCheck` expects the failure.
