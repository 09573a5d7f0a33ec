# Bug 220: Slow clocks hid correctly dated records

**Found by:** the durability tester (a model). Two collector clocks 2.5 epochs behind hid six epochs. A router's
reboot with a slow clock hid its right recording.

**Cause:** The detector took records that were ahead of its clock for the remains of a corrected step, and always took
an enclosed process for the wrong one.

**Fix:** A future epoch is listed only after further future epochs have stopped arriving, and the list is replaced if
the listed process continues. An enclosed process is listed only by the rule of [bug
103](bug-103-undone-rename-hides-flows.md).

**Test:** `MisdatingTest.ASlowCollectorClockHidesNothing`, `FutureRecordsReturnIfTheirProcessContinuesOnTime` and
`ABackwardStepOfAllClocksOverAWholeProcessHidesNothing`, which failed before the fix.

**Cost and limits:** After such a reboot both recordings stay, with a `clock_error` gap. A list of 0.5.0 that chose
the wrong one of two recordings is replaced only if the other manifest states a greater clock error; nothing else that
is stored tells them apart.
