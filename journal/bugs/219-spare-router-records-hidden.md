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

**Second fix:** If two hosts under one name share an epoch's packets, the true rate is the sum of their recordings. After a clock step, the sum is twice the true rate, and in 0.6.0 both left the same objects.
Manifests now name the chain of their data directory, and admitted time dates them. Chains that each count at most one epoch are therefore different hosts, and their rates are added.

The first draft added the rates of all manifests that have a chain. But one host can still record an epoch twice, after `reset-clock` or a boot with three clocks behind, and its rate would have doubled. The mean
stays for that, and for manifests without a chain. Port counters still take one host's reading where two overlap, which is never too high.

`TotalsTest.RateAddsTwoHostsThatShareThePacketsOfAnEpoch` was the expected failure, and `RateHasTheMeanOfTwoRecordingsOfOneHost` covers the other case.

**Still open:** A spare host with a copy of the data directory continues the same chain, so its rate is the mean (`TotalsTest.RateHasTheMeanOfTwoHostsWithOneChain`, expected to fail).
Conversely, one host that is wiped between two recordings of an epoch has two chains, and its rates are added. Both were found by reading.
