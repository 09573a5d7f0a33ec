# Bug 1182: a flood with more than about 24 scattered targets per epoch is not isolated

- **Found by** a test of flood isolation (a model).
- **How it showed:** Of 30 targets in distinct /16s with one budget each, 14 were listed, and 19% of the other flows were recorded. A flood of 20 budgets that changed its target 50 times per epoch left 19%.
- **Cause:** A table has 32 flood prefixes, and the least rate rises as the list fills. A prefix stays until the epoch ends, because its share must hold for the whole epoch.
- **Still open:** The least rate now rises only beyond 16 prefixes, so 25 of the 30 are listed and 38% are recorded. More needs a larger list in the table's file and in the matcher. Dividing the matcher's 64 indexes into 48 floods and 16 suspects did not pass the test.
- **Expected failure:** `FloodKnownBugTest.IsolatesThirtyScatteredTargets`.
