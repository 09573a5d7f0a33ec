# Bug 25: a file that became unreadable after its verification ended the collector

**Found by:** a model, from `collector-replication.md`.

**Symptom:** A mapped file was truncated, or an evicted page became unreadable, between the check of a section and its use.
The process ended with SIGBUS. A scan that waits for a slow client kept that window open for minutes.

**Cause:** Scans, merges and messages to peers read verified data from the mapping.

**First fix:** Scans and merges copied each section when they verified it. A merge of two epochs above a sixteenth of the memory could not, because it held all
of them, and each copy still followed its check.

**Fix:** A merge holds one batch per thread. Copies from a mapping go through `try_copy_memory`, which calls `process_vm_readv` on the process itself, so the kernel
returns an error where a load would raise the signal. Section tables, scans, merges, snapshots, index and cache files, the scrub, the writer of runs and objects for peers use it.

**Test:** `ResourceFailureTest.MergesAndScansSurviveTruncationsDuringTheirReads` truncates a batch again and again. It also found that a request got a null epoch, and ended with
SIGSEGV, if a batch became unreadable just after its merge. `LargeMergeSurvivesTheTruncationOfABatchThatItHasLoaded` was an expected failure.

**Limit:** Where a sandbox refuses the system call, a copy follows its check as before.

**Rejected on paper:**

- `pread` needs a file and an offset in each `SharedBytes`, in `Disk` and in its test doubles, and an open descriptor for each mapped segment. It would save
  the page table entries, which are about 2% of a merge.
- A signal handler could map zeros over the page, but verified data would then read as zeros, and a wrong answer is worse than a restart.
- `mlock` prevents an eviction but no truncation, and costs as much memory as a copy.
