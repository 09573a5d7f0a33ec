# Bug 1180: a victim's flows that look like the flood are recorded less often than without isolation

- **Found by** a test of flood isolation (a model).
- **How it showed:** One sampler with a budget of 8,000. Percent of such flows with a record, with and without isolation, for a flood of 1.5 and of 30 budgets per epoch. Other flows of 0.2 budgets: 49 and 53, 2.6 and 3.2. Of 0.5 budgets: 30 and 43, 1.6 and 3.0. Of one budget: 5.1 and 34, 0.27 and 2.9. The reference is the same flood spread over all addresses, which is shed as in 0.6.0.
- **Cause:** Nothing tells these flows from the flood's, so their chance is the flood's share of the table.
- **Still open:** Their former chance needs the flood's former slots, which the other flows would lose. That contradicts the limit of half a point. Reports, queries and bills state the share.
- **Expected failure:** `FloodKnownBugTest.RealFlowsLikeTheFloodAreRecordedAsOftenAsWithoutIsolation`.
