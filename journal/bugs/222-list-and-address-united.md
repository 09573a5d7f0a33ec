# Bug 222: an address list and `--address` were united

- **Found by** the query tester (a model).
- **How it showed:** A search for the hosts of one network that match a block list returned the whole network.
- **Cause:** Both went into one set of prefixes.
- **Fix:** The list is a condition of its own.
- **Test:** `AddressSearchTest.RowMustMatchBothTheListAndTheOption`, which failed without the fix.
- **Cost:** A search that relied on the union must add its address to the list.
