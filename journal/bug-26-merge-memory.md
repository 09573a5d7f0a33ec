# Bug 26: a merge could exceed a collector's memory limit

**Found by:** a model, from `soak.md`.

**Symptom:** In a control group that is too small for the merge of one epoch, the kernel ends the collector. All three replicas merge the
same epoch, and again after each start, so the shard stops saving.

**Cause:** A merge's buffers grow with the epoch, and nothing compared them with the limit. Pending uploads and retained free
memory were already limited to an eighth of it each.

**Fix:** Before each batch and partition, a merge reads the process's anonymous memory. Above seven eighths of the limit it ends,
frees its buffers and logs the cause, unless it has added less than a sixteenth. Answers that need that epoch's flows get status 503
with the same message. Saving continues, and the epoch is merged once the limit is raised.

**Test:** `ResourceFailureTest.MergeEndsBeforeItFillsTheMemory`, which fails with the fix disabled.

**Cost:** A merge that peaked within the last eighth of the limit is now refused. A refused one is retried, which takes CPU time.

**Rejected on paper:** An estimate from the record count misses the memory of duplicates, which is known only during the merge.
