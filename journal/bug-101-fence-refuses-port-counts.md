# Bug 101: A fence refused port counts

**Found by:** the history, capture and billing testers (models). A live router was down for 11 epochs. Its port bill
had 900,000 of 1,900,000 bytes, although the kernel had counted all.

**Cause:** Replicas refused every manifest of a fenced router, and the router withheld the manifest of a refused
batch. Port readings exist only in manifests.

**Fix:** A fence refuses only batches. If a batch is refused or damaged, the router uploads the port readings in a
manifest of their own.

**Test:** `SpoolTest.PortReadingsOfFencedEpochsAreSavedWithoutRecords`, which failed before the fix.

**Cost and limits:** A returning router revises the port bills of fenced epochs. Link counters of an epoch with
refused batches are still lost: readers add those of all manifests, so a second manifest could count them twice.
