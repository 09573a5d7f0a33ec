# Bug 22: A path that exists only during convergence has no estimate of its own (open)

Known since 0.5.0, and reproduced by the history tester (a model). While routers adopt a change at different times, packets take paths
that are shortest in no routing state. A report lists the paths of each state, so only `unlisted_path_coverage` applies to these.

`tests/known_bugs/history/known_22_convergence_paths_unlisted.py` shows it. No figure is overstated without these paths.

**Attempt, not adopted:** `PathEnumerator` also listed every loop-free path whose hops are each shortest in some state of the epoch, with its coverage over the whole epoch.
The script then passed, but the reports contradicted themselves and the other tests:

- They listed seven paths with a `path_count` of six, and two `RandomEpochTest` cases failed on the additional paths. `path_count`, `min_listed_coverage` and the pairs' figures come from
  [path classes](../path-classes.md), which join suffixes without regard to the routers that they have visited. Mixed routes can have loops, so that does not work for them.
- `limit` and `below` skip pairs by those figures, so they would miss a mixed path. Without the skipping, the 20 worst paths of a 12 by 12 grid need all 41 million.
- One of the six epochs listed a path that no flow took, because nothing says when each router converged. Such a path would enter each pair's mean with the weight of a real route.

A separate count on a generated network of 400 routers, for ten egress routers and 30 link failures, suggests about 8,600 such paths per failure, beside 450,000 routed ones.
A fix would need figures of their own in the API.

**Cost:** None.
