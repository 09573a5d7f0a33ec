# Bug 220: Slow clocks hid correctly dated records

**Found by:** the durability tester (a model). Two collector clocks 2.5 epochs behind hid six epochs. A router's
reboot with a slow clock hid its right recording.

**Cause:** The detector took records that were ahead of its clock for the remains of a corrected step, and always took
an enclosed process for the wrong one.

**Fix:** A future epoch is listed only after further future epochs have stopped arriving, and the list is replaced if
the listed process continues. An enclosed process is listed only by the rule of [bug
103](103-undone-rename-hides-flows.md).

**Test:** `MisdatingTest.ASlowCollectorClockHidesNothing`, `FutureRecordsReturnIfTheirProcessContinuesOnTime` and
`ABackwardStepOfAllClocksOverAWholeProcessHidesNothing`, which failed before the fix.

**Cost:** After such a reboot both recordings stay, with a `clock_error` gap.

## Lists of 0.5.0 that chose the wrong recording

We first believed that nothing stored tells them from right ones. But a process whose clock is corrected continues beyond
the epochs that it skipped. A list of 0.5.0 now stays only with such evidence; docs/formats/misdated-list.md has the rule.
A first version reviewed the lists before the records that follow the correction had arrived, and restored a right list.

**Test:** `MisdatingTest.ListOfRelease05ThatChoseTheWrongRecordingIsReplaced`, which fails with the fix disabled.

**Cost:** A right list is dropped too if a restart corrected the clock, and both recordings then stay. The review reads every
epoch's index once, and each epoch with such a list is merged again.

## Restarts erased the arrival times

After a rolling restart, a late second recording was never listed. Each collector now saves its arrival log.

**Test:** `MisdatingTest.ArrivalTimesSurviveARestartOfTheCollector`, which fails with the fix disabled.

**Cost:** One small synced file per epoch.
