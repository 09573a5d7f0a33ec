# Bug 952: a report was final before a fenced router's kept records arrived

**Found by:** the history checker that the core tester (a model) wrote, in one of three runs of 99 epochs with about 50 faults each.

**Symptom:** A router was cut off for 14 epochs and fenced. Reports of four of those epochs were `is_final` with about 230 records, and later had about 320.

**Cause:** `is_final` did not await a fenced router, although no fence refuses all of its records.

**Fix:** It awaits that router's manifest, which follows its batches even if some are refused.

**Test:** `CompletenessTest.ReportIsNotFinalBeforeAFencedRouterHasUploadedWhatNoFenceRefuses`, which failed before the fix.

**Cost:** While a router is fenced, reports become final after 10 epochs, as with any absent router. They are published as early as before.

In the same run, a router's disk was wiped while one shard was cut off. The reports of four epochs then had a `no_manifest` gap, and a `record_count` below
the records that the other shard held (179 of 230). A report counts the records that manifests list, and the wipe destroyed the manifests
that were waiting for the cut-off shard. So the count understates, with a gap that says why. This is from reading the code.
