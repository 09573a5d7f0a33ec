# Bug 26: a merge could exceed a collector's memory limit

**Found by:** a model, from `soak.md`.

**Symptom:** In a control group that is too small for the merge of one epoch, the kernel ends the collector. All three replicas merge the
same epoch, and again after each start, so the shard stops saving.

**Cause:** A merge's buffers grow with the epoch, and nothing compared them with the limit. Pending uploads and retained free
memory were already limited to an eighth of it each.

**Fix:** Before each batch and partition, a merge reads the process's anonymous memory. Above seven eighths of the limit it ends,
frees its buffers and logs the cause, unless its batches are smaller than a 64th of the limit. Answers that need that epoch's flows get status 503
with the same message. Saving continues, and the epoch is merged once the limit is raised.

**Test:** `ResourceFailureTest.MergeEndsBeforeItFillsTheMemory`, which failed with the check disabled. In a real run, one replica with
64 MiB held two epochs of 200 routers. The unfixed, optimized program was killed. The fixed, unoptimized one refused 15 merges in 100 s and stayed up.

**Failed attempt:** Exempting a merge that had added little memory. Thread arenas kept the freed buffers, so each retry started higher, and the sixth was killed.
An epoch that is large for the limit now retains no free memory.

**Cost:** A merge that peaked within the last eighth of the limit is now refused. A refused one is retried, which takes CPU time. Merges of
batches above an eighth of the limit take more page faults.

**Rejected on paper:** An estimate from the record count misses the memory of duplicates, which is known only during the merge.
