# Bug 311: A second recording of expired epochs overwrote their totals

Found by the billing tester (a model). After all clocks had stepped back beyond the retention, a saved bill had four
times its bytes.

**Cause.** Any recording with at least as many objects replaced the totals.

**Fix.** Totals name one of their objects. Retention deletes whole epochs, so a recording without that witness is
another one. Refusing it always would keep the totals of clocks that ran ahead, so it counts once it continues beyond
the epochs of the saved totals.

**Tests.** `TotalsTest.KeepsTotalsOfDeletedFlowsIfSomeEpochsAreRecordedAgain` failed before the fix.

**Cost:** 26 bytes per epoch and shard. Totals of 0.5.0 have no witness and keep the former rule. Clocks that
stay behind until they reach a retained epoch, or one without totals, still overwrite the totals on their way.

The original script passes with the fix.

## Second fix

The right recording enters the epochs of clocks that ran ahead from its own earlier epochs. Clocks that step back begin directly after an epoch that
only has totals. Such a recording now never replaces totals, however long it lasts.

Test: `TotalsTest.KeepsTotalsOfDeletedFlowsIfClocksStayBehindBeyondTheirEnd`.

Clocks that step back to an epoch whose predecessor has no totals, and stay behind, leave the same objects as a corrected step forward, so
they still replace the totals. Clocks that ran ahead for longer than the retention now keep theirs.

No rule can close that remainder. In both histories, the same epochs are recorded, deleted, and recorded again after one step back. They
differ only in which clock was true, and no stored object states that. Keeping the first totals would instead lose the right recording after
every corrected step forward. `KnownLimitsTest.ClocksThatStayBehindFromTheFirstBilledEpochKeepItsTotals` shows it as an expected failure.

## Stating the doubt

The bill gave no sign of such a replacement. Totals that replace those of another recording now have `min_coverage` 0 and no byte coverage, and
their ports are incomplete, so the epoch counts in `unmeasured_epoch_count`. A flag keeps it so through later recomputations. The bytes may
still be those of the wrong recording.

Test: `TotalsTest.TotalsThatReplaceThoseOfAnotherRecordingStayUnmeasured`, which failed before.

**Cost:** The right recording after a corrected step forward is unmeasured too, if the wrong one's flows had expired. One more field, which 0.5.0 ignores.

## Closed

With [admitted time](../admitted-time.md), a step back records no epoch again. After `reset-clock`, another recording never replaces the totals of deleted flows.

**Test:** `TotalsTest.KeepsTotalsOfDeletedFlowsIfAnotherRecordingOutlastsThem`, the former expected failure's scenario.
