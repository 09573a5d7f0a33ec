# A parallel first-order planner

Figures are minimum / total coverage. Unless stated, they are single runs on a shared 32-core VM with a load of 20 to 200, so
experiments were limited by CPU seconds. "Full" networks have 165,000 flows per router and a skew of 1, and "ample" ones 30,000 and 1.4
(`bench/controller/planning/time_plans`). Those of 250 routers have 164,000 and 36,000.

## Problem

At 1,000 routers, release 0.6.0 used one core, and its column generation added four patterns per round to a dense tableau with thousands
of binding rows. Ten seconds gave 0.04 on the worst path of a dense network, and ten minutes 0.32. The sizes, with one core's times:

| 1,000 routers | Routed contexts | Context visits in one pass over all targets | Conflict entries | Context graph | Conflict graph |
|---|--:|--:|--:|--:|--:|
| hierarchy | 161,000 | 6.6 million | 27 million | 0.18 s | 0.64 s |
| dense | 87,000 | 5.7 million | 29 million | 0.29 s | 2.2 s |
| mesh | 20,000 | 2.4 million | 11 million | 0.20 s | 0.42 s |
| rings | 7,700 | 2.0 million | 8 million | 0.16 s | 0.22 s |

## Decision

The linear program is solved in place: 256 equal slices each hold a pattern, and local search improves them under smooth penalties. A column
is a whole pattern, so the simplex method needs about one column per binding row. Slices combine independent local choices for free.

A sparse simplex solver was not tried again. master-lp.md found Clp no better than the tableau, and the rows here are dense in the patterns.
The tableau stays as a last stage, because it is exact on small networks. With minutes, it also adds 0.01 to 0.03 on large ample ones.

## Keeping concurrent searches stable

Eight slices that follow one gradient all repair the same path, and all abandon the same other one. On 250 routers, with similar effort:

| Method | mesh, ample | dense, full | hierarchy, full |
|---|---|---|---|
| 0.6.0, 60 s | .553 / .897 | .397 / .608 | .513 / .686 |
| One gradient per eight slices, no damping | .481 / .779 | .375 / .558 | .512 / .686 |
| A softer minimum, and a sixfold penalty for load changes | .539 / .877 | .424 / .618 | .522 / .723 |
| One slice at a time, each with its exact gradient (sequential) | .551 / .879 | .440 / .623 | .551 / .717 |
| Each move checked against an explicit list of all paths | .531 / .885 | .426 / .620 | .539 / .719 |
| Shared loads, and a path weight that decays with the context's own width (chosen) | .526 / .881 | .429 / .621 | .539 / .720 |
| The same with one gradient per 16 slices | .527 / .883 | .430 / .622 | .515 / .700 |

The last row is why the gradient is computed so often. The list of paths would need 280 million entries for a mesh of 2,000 routers.

A soft minimum lies about three of its scales below the true one. Two remedies were built:

| Remedy | mesh, ample, 250 routers | mesh, full, 1,000 routers |
|---|---|---|
| None | .531 / .886 | .262 / .627 |
| Add three times the past widths, as a method of multipliers (d728d0b4) | .551 / .882 | .227 / .624, and oscillating |
| Mix in a moving average of the gradient at a quarter of the scale (chosen) | .551 / .884 | .270 / .628 |

The first was tuned on 250 routers and landed before it was tried on long paths. A path that was well covered in the past can fall far
before it regains weight. We first blamed the normalization of the weights; holding that constant changed nothing.

## Other options

| Change | Result |
|---|---|
| Eight adjacent slices share one pruned conflict graph | 2.9 instead of 8.0 CPU s on the hierarchy of 250, at equal coverage |
| Weight of the worst path 2, 6 or 20 | Dense, ample, 1,000: .473 / .818, .477 / .797, .496 / .763. The score's weight of 4 is used. |
| 1,024 slices | About 0.005 on the worst path with 90 CPU s, and up to half as many ranges again. Not adopted. |
| Random noise on the weights; a larger subgraph; four times the search per slice | No gain |
| Two complete sweeps per slice width, even if that takes most of the time | With 6 CPU s: dense, full .08 to .26; dense, ample .31 to .43; hierarchy, ample .81 to .76. Chosen. |
| Going straight from 16 to 256 slices at half time | .11 instead of .35 on the dense network |
| Trimming to the budgets in one pass | It took all slices from quiet contexts: .04 instead of .43. Each pass now doubles what one context may lose. |
| Filling every gap in the repair of a link event | It moved 2.2% of the flows instead of 0.07%, and lowered the worst path by 0.03 |

The 54 s of a 10 s solve had two likely causes, which were not measured apart. The simplex solver had no deadline. And a trimmed level plan had a
distinct bound for nearly every context, while an evaluation takes one pass per 64 bounds.

## Upper bounds

Both bounds ignore disjointness. On five routers, they are within 0.03 of Clp's optimum over all patterns where tables are full, and up to 0.11 above it
otherwise. At 1,000 routers with 5 CPU s, they are .37 / .78 on the full hierarchy, .31 / .84 on the mesh and .69 / .89 on the dense network, and 1 / 1 on all ample ones.
Rows that limit each path's sum to 1 would tighten them, but were not built: each step would need a second pass.

## Ten minutes

b190187e, seed 1, six runs at once:

| 1,000 routers | 0.6.0 | Now |
|---|---|---|
| hierarchy, full | .319 / .531 | .336 / .639 |
| dense, full | .317 / .519 | .370 / .572 |
| mesh, full | .278 / .612 | .279 / .650 |
| rings, full | | .266 / .598 |
| hierarchy, ample | .850 / .961 | .862 / .960 |
| dense, ample | .522 / .743 | .525 / .757 |
| mesh, ample (595c284f, converged after 89 s) | .574 / .925 | .574 / .925 |

## Ten seconds, and where the time goes

7b17b50f on 8 idle cores; docs/performance.md has all networks of 1,000 routers. Three alternating runs:

| Hierarchy of 1,000 | 0.6.0 | Now |
|---|---|---|
| Full | .217 / .646 in each | .320 to .324 / .634 |
| Ample | .804 to .805 / .966 | .844 to .848 / .958 to .959 |

With 2,000 routers, single runs gave .215 / .610 and .688 / .952 on the hierarchy, and .160 / .532 and .422 / .830 on the dense network.
Reading their demands takes 2 to 3 s. They were not solved for ten minutes.

| Dense and full, 1,000 routers | Median, worst of ten | CPU | Limit |
|---|--:|--:|--:|
| Link failure: routes, contexts and model | 39, 49 ms | 215 ms | 2 passes, 1.4 ms |
| Assessing the plan in force | 83, 94 ms | 335 ms | 3 passes, 2 ms |
| Repair, spare contexts and a second assessment | 229, 241 ms | 1,109 ms | 9 passes, 6 ms |
| Surge, with a search of 125 ms | 345, 385 ms | 1,368 ms | 125 ms and 13 passes |
| `plan --time-limit 10` | 9.2 s | 47 s | 74 CPU s available |

The limit counts 1 ns for each of a pass's 5.7 million context visits, on 8 cores. A visit takes 6 to 13 ns, probably because it reads two or three
arrays of several megabytes at random. No pass is incremental yet: a link event changes 60% to 90% of the targets, so only updates per router would help.
In `plan`, the gradient is a third of the CPU time, pruning the conflict graph a sixth, and the local search a sixth.
About three of eight cores are idle, at the barrier after every eight slices and in sequential steps. The thread pool's gain was not measured alone.

With `--allow-overlap`, every slice of the first plan is a cut, and each visit a minimum cut. On the full hierarchy of a cluster run, 20 s gave .221 / .657,
against .348 / .644 without the option. Half of the time now goes to a disjoint search, which gives .324 / .640.

Where 0.6.0 converged within 1 to 3 s at 400 routers, the whole command now takes 4 to 7 s, because the slice search runs before the simplex solver, and again for the alternatives.
