# Bug 514: link tables and graph files were misread

- **Found by** the answers tester (a model).
- **How it showed:** `cost` replaced `weight` depending on their order, `10.000` was 10 beside `1.000.000`, and `Total,all,3` became a link.
- **Cause:** Each graph reader had its own rule for the weight, each number was read by itself, and only an incomplete row of totals was refused.
- **Fix:** One function selects the weight. A table with an ambiguous number beside one that needs a decimal comma is refused, and so is an isolated link that is named like a total.
- **Test:** `NetworkFiles.WeightTakesPrecedenceOverCost` and three cases of `InvalidTopologiesNameTheCause`, which failed without the fix.
