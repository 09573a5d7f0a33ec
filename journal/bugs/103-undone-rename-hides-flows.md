# Bug 103: Undoing a rename hid saved flows

**Found by:** the operations tester (a model). After a rename and its reversal, 102 of an epoch's 200 flows were
listed as misdated.

**Cause:** The third process uploaded port manifests for past epochs. The detector took them for a recording that
enclosed the second process.

**Fix:** A recording is listed only beside one that has records and arrived on time, and only if it arrived late
itself or during an excursion of the collector's clock. Collectors also replace the lists of earlier releases that
hide a router's only records, or those with the smaller clock error.

**Test:** `MisdatingTest.LateUploadsNeverHideRecordsThatArrivedOnTime` and
`MisdatingTest.ListsOfRelease05StayOnlyBesideACredibleSecondRecording`, which failed before the fix.

**Cost and limits:** Both recordings stay if all three replicas are replaced between them.
A correct list of an earlier release is also replaced if the router has no other records in that epoch.
