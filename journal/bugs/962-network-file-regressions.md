# Bug 962: Three rare network files were misread or refused

- **Found by** the client tester (a model).
- **How it showed:** A router named `sum` with a leaf neighbor was refused as a total. A GraphML default `weight` for the graph overrode the edges' metrics. A row `Total:` became a link.
- **Cause:** The first two came from the fix of [bug 514](514-network-files-misread.md): it judged each row alone, and excluded only the keys of nodes.
- **Fix:** A router is real if any of its links joins the other rows. Only keys for edges give weights. A colon after the name is ignored.
- **Test:** `NetworkFiles.WeightTakesPrecedenceOverCost` and `InvalidTopologiesNameTheCause`. Both failed without the fix.
- **Cost:** None.
