# Bug 926: Bills failed with status 503 after an upgrade

Found by the tester of the billing fixes (a model). It is a regression of the fix of bug 309.

**Cause.** With any port customer, all retained totals of 0.5.0 counted as outdated, and were recomputed before new ones.

**Fix.** They are outdated only if a registered port has no count and an added router was active in that epoch.

**Tests.** `TotalsTest.RecomputesTotalsWithoutARouterCountOnlyIfTheyMayLackAnAddedRoutersPort`. It failed on the
former code.

**Cost and limits.** A deployment with an added router and a registered port that no router lists still recomputes
those epochs once.

## Second fix

Totals that only have outdated rules, or may lack a router, no longer block a bill. A request spends about a second per shard on them and uses the
rest as they are, and closing waits for all. The background pass begins again with the newest epochs once per epoch, or after 20 s if that is longer.

Test: `TotalsTest.BillsButDoesNotCloseTotalsThatAwaitRecomputationAfterAnUpgrade`.
