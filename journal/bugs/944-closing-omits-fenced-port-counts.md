# Bug 944: Closing froze a port bill without a fenced router's counts

Found by a tester (a model). A fenced router returned for a moment, saved its newest manifests, and was cut off before it sent the
counters of its refused epochs.

**Cause.** Closing accepted every `fenced` gap, and looked for missing ports only in the last epoch.

**Fix.** That of [bug 302](302-close-with-undelivered-records.md). A refused epoch counts as pending until its counters are saved.

**Test.** `StoppedRouterClosingTest.AwaitsAFencedRouterUntilItHasFinishedItsUploads`.

**Cost:** A closing waits until a fenced router has saved its port counts.
