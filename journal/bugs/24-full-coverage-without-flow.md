# Bug 24: A path had coverage 1 although it lacked its only flow (not reproduced)

A model saw it once, on `rings-usual` at commit b56ad08 ([address-classes.md](../address-classes.md)). That run's output was not kept.

**Likely cause.** The oracle, not the product. Reports of that commit already limited a path's figure to `routed_intervals_us`, but the oracle
ignored that field until commit 42150b0. While routes converge, a flow can take a listed path outside its intervals, and only
`unlisted_path_coverage` applies to it. Such a path is long and has few flows, as that one had. The same message on another run
had this cause ([worst-path-first.md](../worst-path-first.md)). The other candidate, the first table of address classes, is no longer in the product.

**Attempt.** One run of commit 63505d0 used the same scenario and seed with 60 routers, a fiftieth of the budgets, two epochs and `--dump`.
The oracle passed. A separate comparison of the dump found 9,519 flows whose paths all had coverage 1:

- One used its path only outside the listed intervals, so the former oracle's mistake is reachable in this scenario. It happened to be recorded.
- One had no row in its epoch. It began 2 ms before the epoch's end, and its router's clock dated it into the next one.

The original size, 400 routers, was not run.

**Fix.** None in the product. `RoutedIntervalTest` covers the oracle's rule.

**Cost:** None.
