# Bug 101: A fence refused port and link counts

**Found by:** the history, capture and billing testers (models). A live router was down for 11 epochs. Its port bill
had 900,000 of 1,900,000 bytes, although the kernel had counted all.

**Cause:** Replicas refused every manifest of a fenced router, and the router withheld the manifest of a refused
batch. Those counters exist only in manifests.

**Fix:** A fence refuses only batches. If a batch is refused, the router uploads a manifest with all counters and no claim
of records. The original cannot have been sent then, so nothing counts twice. A first fix kept only the port readings.

**Tests:** `SpoolTest.PortReadingsOfFencedEpochsAreSavedWithoutRecords` and
`FenceTest.ExemptBatchesAndAllCountersAreSaved`, which failed before their fixes.

**Cost and limits:** A returning router revises the port bills and link loads of fenced epochs. After a damaged spool file,
only the port readings are saved, because an earlier process may have sent the original.
