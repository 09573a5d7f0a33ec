# Bug 1560: lowering `clock_error_ms` gives earlier epochs coverage 0

**Symptom:** Ten routers recorded with `clock_error_ms = 40`. After the collectors restarted with 25 or 10, the report of such an epoch had `clock_error` gaps and coverage 0 instead of 1.
With 45 it had 1 again. Rows, digests, runs and billed bytes were equal under all three values. The same gaps appear while routers have a raised value and the collectors do not yet.

**Cause:** A manifest's clock error is at least its router's bound, and reports compare it with the collector's current bound. Only merge uses the bounds that manifests state.

**Not tried:** Comparing with the stated bound alone would overstate coverage, because the guard interval would still be the collector's. The routing history, the recordings, the measured coverage and
`CoverageConfig::compute_digest` all need the epoch's bounds.

**Test:** `LoweredBoundsTest.AnEarlierEpochKeepsItsCoverage` expects the failure.
