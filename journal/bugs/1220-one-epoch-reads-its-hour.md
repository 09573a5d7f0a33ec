# Bug 1220: a scan of one compacted epoch reads its whole hour

- **How it shows:** An export, or a query without an address, port or size filter, costs as much for one compacted epoch as for all 60. The answer is right.
- **Cause:** A run is sorted by address, so every block has rows of all epochs.
- **Partly fixed:** Requests for consecutive epochs [share a scan](../run-writer.md#what-stands-in-the-way). That does not help a single epoch.
- **Test:** `RunTest.AScanOfOneEpochReadsOnlyItsShareOfTheRun` is expected to fail.
