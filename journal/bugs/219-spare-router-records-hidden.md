# Bug 219: A spare router's records were hidden

**Found by:** the durability tester (a model). A spare recorded while the original was paused. After the original
resumed, the spare's 590 saved records were listed as misdated.

**Cause:** The original wrote a manifest for each missed epoch, and the detector decided from the pattern of epochs
alone.

**Fix:** That of [bug 103](103-undone-rename-hides-flows.md): arrival times must confirm the pattern.

**Test:** `MisdatingTest.LateUploadsNeverHideRecordsThatArrivedOnTime` and
`MisdatingTest.TwoRecordingsThatArrivedOnTimeBothStay`, which failed before the fix.

**Cost and limits:** The epochs that both hosts claim have a `clock_error` gap, so their coverage is understated.

The original script passed in two runs and reported its bug in a third, in which the resumed router added 111 records of its own
to one epoch. The script demands equal counts. No count fell, and the billed bytes and rates were unchanged.
It did so again in one of two runs after the fix of bug 967. The bytes were unchanged, but the 95th percentile was 40% lower, with a `clock_error` gap, because a twice recorded epoch counts with the mean of its two recordings.

**Still open:** If two hosts under one name share an epoch's packets, the true rate is the sum of their recordings. After a clock step, the two recordings
are different minutes, and their sum is twice the true rate. Both leave the same objects: two processes that each claim the whole epoch, one of which arrives
late. No rule is right for both. The mean never bills more than one of the recordings proves, and the bytes are right in either case.
`TotalsTest.RateAddsTwoHostsThatShareThePacketsOfAnEpoch` expects the failure.
