# Bug 1181: a flood counts as usual traffic if it precedes the history or rises slowly

- **Found by** a test of flood isolation (a model).
- **How it showed:** Beside usual flows of half a budget, a flood of 4 budgets from the router's start left 37% of them, and one of 50 budgets 21%. One that rose 1.3 times per epoch was never found; at 1.6 times it was found at 10 budgets and kept 42% of the table as its usual share; at 2 times it cost 13% and 38% in two epochs before it was found.
- **Cause:** The history has the flood, so it looks like a server that is always busy. A restart loses the history too, and keeps only the listed floods.
- **Still open:** A history above 32 budgets and half of the router's flows now counts as 0, which isolates the flood of 50 budgets from the second epoch on. Below that, a saved history would cover restarts, and a second, longer history slow rises. Neither was built.
- **Expected failure:** `FloodKnownBugTest.IsolatesASmallFloodThatPrecedesTheHistory` and `IsolatesASlowlyRisingFlood`.
