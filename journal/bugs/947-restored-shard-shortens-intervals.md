# Bug 947: A closed period's intervals lacked a restored shard's bytes

Found by the operator tester (a model). It is a regression of the fix of [bug 12](12-closed-intervals.md).

**Cause.** The shard had computed its totals again, under other hashes than those that the closing lists.

**Fix.** Intervals are always compared with the closed bill. If they differ, the current totals are tried, and then the request is refused.

**Test.** `ClosedIntervalsTest.AShardThatLostTheBilledTotalsUsesEqualOnes`.

**Cost:** Such a request can be refused, and each one is compared with the bill.
