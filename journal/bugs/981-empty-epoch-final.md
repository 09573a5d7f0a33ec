# Bug 981: A period was final while an empty epoch was still being uploaded

Found by reading (a model), and confirmed by a unit test.

**Cause.** An empty epoch counted as final once a later one was, as if routers uploaded their oldest epoch first. After an outage
of the collectors they upload the newest first. Queries and the web page then omitted "More records may still arrive". Followers and
closing use `is_complete`, and were not affected.

**Fix.** Each of the last 10 epochs must have a final report, unless it has expired or precedes the deployment.

**Test.** `PeriodTest.AwaitsAnEmptyEpochThatPrecedesAFinalOne` failed before the fix. `BecomesFinalAlthoughManifestsOrWholeEpochsNeverArrive` now
marks the deployment's start, as both callers do; its assertions are unchanged.

**Cost:** After all nodes were stopped, a period with that downtime is final only 10 epochs later, as it is after one router's downtime.
