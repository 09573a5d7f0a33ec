# Bug 1541: a router with large flow ranges and fewer than ten slots crashes

- **Found by** new seeds of the simulation, in all six profiles that were run. The seeds of `simulation_test` missed it.
- **How it showed:** A segmentation fault or an endless loop in `LargeFlowReserve::remove_smallest_record`. An orderly restart with a full table suffices, because it leaves the epoch no budget.
- **Cause:** The reserve is a tenth of the table, so its capacity was 0 and it counted as full. Large flow ranges are sampled without a reserve too, and a shed flow then replaced the smallest record of an empty heap.
- **Fix:** A reserve without capacity admits no flow.
- **Test:** `LargeFlowRangeTest.KeepsARemainingBudgetThatIsTooSmallForAReserve`.
