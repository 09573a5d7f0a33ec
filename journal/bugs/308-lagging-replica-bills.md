# Bug 308: A replica that lacked saved records billed without them

Found by the billing, storage and answers testers (models). A replica with a small disk, or one that had just returned
from a partition, served a short bill and closed it.

**Cause.** It compared the saved totals with its own list of epochs. It also presented an epoch as missing if the first
computation of its totals failed.

**Fix.** The comparison uses quorum digests, and a failed computation makes the bill fail with status 503.

**Tests.** `TotalsTest.ALaggingReplicaDetectsStaleTotals` and `FailsABillWhoseFirstTotalsCouldNotBeComputed` failed
before the fix.

**Cost and limits.** One quorum read per retained day of a bill, and of each background update. A bill needs two
replicas that hold the retained epochs of its period.

The original scripts pass with the fix.

## Regression

The tester of the billing fixes (a model) found that no bill was served while one replica was down and another had deleted old epochs
for size. A replica now knows the first epoch that a reachable peer retains. For earlier epochs it compares the totals, which still come from a
quorum, with its own digests. A difference gives status 503, as does a closing.

Tests: `TotalsTest.BillsButDoesNotCloseEpochsThatOnlyOneRunningReplicaHolds` and `WatermarkTest.TheFirstSharedEpochIsThatOfTheReachablePeers`.

The status stays 503 for half an epoch after the replica goes down, while it still counts as reachable.

The control of the original script `close_on_replica_without_old_epochs.py` now ends with an error, in two of two runs. Its first closing succeeds, and it then
backdates a second customer into that closed period, which gets no bill. By reading, the rule against adding a bill to a closed period refuses that
registration; the script does not print its status.

`TotalsTest.AReplicaThatDeletedThePeriodsFlowsDoesNotCloseItAfterBackdating` has that script's case. It was written after the fix, and not run without it.

**Review:** The operator tester (a model) confirmed by reading that the script's control no longer applies. It found no test of a closing on a replica that had itself deleted the epochs; one was added.
