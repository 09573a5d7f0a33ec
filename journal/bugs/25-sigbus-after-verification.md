# Bug 25: a file that became unreadable after its verification ended the collector (partly open)

**Found by:** a model, from `collector-replication.md`.

**Symptom:** A mapped file was truncated, or an evicted page became unreadable, between the check of a section and its use.
The process ended with SIGBUS. A scan that waits for a slow client kept that window open for minutes.

**Cause:** Scans, merges and messages to peers read verified data from the mapping.

**Fix:** Queries, index builders, billing and merges copy each section of a batch and of its overlay when they verify it, and release the
copies with the batch. A section that fails later starts the usual repair. An object for a peer is copied before it is queued.
Lookups in address indexes and rollups use `pread`, and never were affected.

**Test:** `ResourceFailureTest.ScanSurvivesTheTruncationOfItsBatch`, `MergeSurvivesTheTruncationOfABatchThatItHasLoaded` and
`VerifiedCopyTest.CopyForAPeerOutlivesTheTruncationOfItsSegment`. Each died of SIGBUS without its fix.

**Cost:** One copy of each section that a scan or merge reads and of each object for a peer, and one more system call for each section.
A merge takes up to a sixteenth of the memory more. None of this was measured.

**Still open:** A merge whose two epochs exceed a sixteenth of the memory uses the mapping, because copies would turn reclaimable memory into
[bug 26](26-merge-memory.md). `ResourceFailureTest.LargeMergeSurvivesTheTruncationOfABatchThatItHasLoaded` expects that failure.
Any other read can fail between its check and the copy, checksum or parsing that follows at once.
`ReadableMemoryDeathTest.ProcessEndsIfAFileIsTruncatedAfterItsCheck` expects that.

**Rejected on paper:** A signal handler could map zeros over the page, but verified data would then read as zeros, and a wrong answer is worse than a restart.
`mlock` prevents an eviction but no truncation, and costs as much memory as a copy.

**What stands in the way of `pread`:** It is not a local change, and none of it is built or measured.

- `StoredEpoch::map_entry` returns each object as a `SharedBytes` view of its segment's mapping. About 30 source files read such views or probe them with `is_memory_readable`.
  They need a handle with a file, an offset and a size instead, and so do `Disk` and its test doubles.
- `EpochMerger` calls `load_all_sections` for every batch of both epochs, and keeps the views until it ends. Those pages are reclaimable now. With `pread` they would be heap
  memory of the size of both epochs, which is bug 26. Merge must first work on one range of keys at a time, and release its sections.
- `SectionReader` alone could read with `pread` where it copies now. That shortens the window for scans and small merges, but fixes neither expected failure.
