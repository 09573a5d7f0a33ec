# Bug 219: A spare router's records were hidden

**Found by:** the durability tester (a model). A spare recorded while the original was paused. After the original
resumed, the spare's 590 saved records were listed as misdated.

**Cause:** The original wrote a manifest for each missed epoch, and the detector decided from the pattern of epochs
alone.

**Fix:** That of [bug 103](bug-103-undone-rename-hides-flows.md): arrival times must confirm the pattern.

**Test:** `MisdatingTest.LateUploadsNeverHideRecordsThatArrivedOnTime` and
`MisdatingTest.TwoRecordingsThatArrivedOnTimeBothStay`, which failed before the fix.

**Cost and limits:** The epochs that both hosts claim have a `clock_error` gap, so their coverage is understated.
