# Bug 37: XDP took frames without a gap

**Found by:** the reviewer of the [documented limits](documented-limits.md) (a model), by reading.

**Cause:** A bypass was found only by the driver's `rx_packets`, and many drivers leave out what XDP drops or redirects.

**Fix:** While a program runs in the driver or on the card of a captured interface, or of one beneath it, the time is a `capture_drop` gap and its ports are uncounted. A veth and generic XDP count every frame, and keep the comparison.

**Test:** `LiveEvidence.AnXdpProgramInADriverIsAGapInTheFlowsAndThePort`.

It fails with the fix disabled, and passes on Debian's kernel too.

**Cost:** A program that passes every frame gives the gap too, because no counter proves that. Records and counts continue.

**Still open:** A port on a bridge lacks what a flowtable takes from the bridge's members. It was not tried, and has no test, because the test kernel has no flowtables.
