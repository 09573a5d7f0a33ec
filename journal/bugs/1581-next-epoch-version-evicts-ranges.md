# Bug 1581: a full table evicted ranges that it loses only in the next epoch

- **Found by** listing the claims of the worst paths in the model.
- **How it showed:** With every table full, a context lost most of its claim in an epoch in which no range had moved. Bounds were too low, never too high.
- **Cause:** The version for the boundary starts one guard interval early. `choose_eviction` took it for a move, and withdrew the lost ranges for the whole epoch to free a few records.
- **Fix:** Both kinds of range eviction ignore the versions for the next epoch, and the table sheds instead.
- **Test:** `RouterTest.AFullTableEvictsNoRangeThatItLosesOnlyInTheNextEpoch`, which failed without the fix.
