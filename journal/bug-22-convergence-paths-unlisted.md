# Bug 22: A path that exists only during convergence has no estimate of its own (open)

Known since 0.5.0, and reproduced by the history tester (a model). While routers adopt a change at different times, packets take paths
that are shortest in no routing state. A report lists the paths of each state, so only `unlisted_path_coverage` applies to these.

No fix was attempted. `PathEnumerator` and the path classes rely on each state's routes being free of loops, which mixed routes are not.
`tests/known_bugs/history/known_22_convergence_paths_unlisted.py` shows it.

A fix is possible, but changes released figures. Listed mixed paths would enter `path_count`, `min_listed_coverage` and each pair's mean
with the weight of a real route, although they carry traffic for at most seconds. No figure is overstated without them.

**Cost:** None.
