# A closed bill's intervals differed from the bill

A known issue of release 0.5.0, which the billing tester (a model) reproduced.

After late records, the intervals of a closed period added up to more than its bill. Only the bills were saved, and `--intervals` used the current totals.

Saving the intervals too would take up to 200 million rows. Replaced totals are never deleted, though. So a closing now lists the hashes of the
totals that it used, and `--intervals` for exactly that period selects those.

Test: `ClosedIntervalsTest.LateRecordsChangeOnlyTheIntervalsOfOtherPeriods`, which failed on the former code.

**Cost:** 8 bytes per epoch and shard in a closing, and the request transfers every version of the period's totals. A period that release 0.5.0
closed has no list, so its intervals still follow the current totals.

The original script passes with the fix.

## Periods that 0.5.0 closed

Such a closing has neither intervals nor hashes, and totals have no time of writing, so nothing stored says which version of each epoch's totals it used.
The intervals are now compared with the closed bill. They are served if the bytes agree, and otherwise refused with the customer's name.
Searching for a combination of versions with the right sums was not tried.

Test: `ClosedIntervalsTest.IntervalsOfAnEarlierReleasesClosingMustAddUpToItsBills`.

If they differ, the last totals that 0.5.0 saved are tried too, which the lack of a `router_count` identifies. So neither the upgrade's
recomputation nor a later record changes these intervals. `TotalsTest.AnEarlierReleasesClosingKeepsItsIntervalsIfItsTotalsAreReplaced` failed before that.

Records that arrived between the closing and the upgrade still cause the refusal. A search would have to combine one version per epoch and shard,
and equal sums would not prove the intervals. The end of the same test shows it as an expected failure.

No search can close that remainder. Take two days whose totals each gained 100 bytes from a late record, one before the closing and one after it.
Each day's totals have their own sequence, and neither they nor the closing have a time. So both orders leave the same objects and the same
bill, if the percentile is unaffected, but different billed intervals. Refusing is the only answer that is never wrong.
