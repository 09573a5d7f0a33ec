# Bug 36: Packets that a router removed from its parts were in no report

**Found by:** the reviewer of the [documented limits](../documented-limits.md) (a model), by reading.

**Cause:** A record has at most 24 parts, from a limited pool. The packets of the others were counted only in a metric.

**Fix:** The manifest states their count, and the report has an `overflow` gap with it. The flows still have rows, so no flow coverage falls.

**Test:** `LiveManifestTest.StatesThePacketsThatItsRecordsLack` and `ReportTest.ReportsThePacketsForWhichARecordHadNoPart`.

Both fail with the fix disabled.

**Cost:** A long loop also gives that gap, although the removed packets are then repetitions. The count of a process that crashes is lost; its epoch has a gap for the restart.
