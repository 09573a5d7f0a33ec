# Bug 5: The version that answers a surge can be 6 s late (open)

**Found by:** the [release comparison](release-comparison.md), in one of six runs at 400 routers.

**Not reproduced.** With 8 routers, five surges got a version within 0.6 s. No run at full size was made, so nothing was changed,
and no test shows it.

**A lead from reading the code:** `Replanner::choose_plan` counts a search as converged if its result is not accepted, even if
the deadline ended it. Under a lasting overload, `is_solve_due` then waits until the loss changes by a tenth or the boundary
decision is due. One search that runs out of time at the surge's plateau would explain the six seconds.
