# Bug 1183: a flood of many packet lengths costs other flows in its first epoch

- **Found by** a test of flood isolation (a model).
- **How it showed:** A flood of 10 budgets per epoch with four lengths left 79% of the other flows in each epoch in which it began.
- **Cause:** Below 16 budgets per epoch, only an eighth of an epoch of single packets tells it from a surge. The table fills earlier, and its share never rises within an epoch. If the usual flows have fewer than two packets, it is not found at all.
- **Still open:** A shorter test takes more surges for floods; see bug 1184. Shedding a suspect first, until it is judged, was not tried.
- **Expected failure:** `FloodKnownBugTest.IsolatesAFloodOfManyLengthsInItsFirstEpoch`.
