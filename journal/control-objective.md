# One objective for the control loop

## Problem

Release 0.3.0 decided by about 24 thresholds, which had been chosen on one hierarchical network. Without demands it
started from a level plan. It tried patterns only after a steady epoch, and links change in every epoch. An overloaded
level plan also still "covered" every hash, so it looked perfect. On rings and meshes the controller therefore did no better
than recording at the ingress.

## Method

The former model counted expected flows, so it saw shedding but no gaps and no duplicates, and it delayed each message
independently. `bench/controller/control` now sends the testbed's own flows through its forwarding into model tables. Messages
stay in order, and a solve takes its CPU time. Deadlines make runs differ: 15 runs of one build on the small rings case had
means from 7.04% to 7.93%.

Unless a section says otherwise, figures are from this model, one run each, as the mean share of flows missing per epoch. The
scenarios are the development half of the suite, with 400 routers and 15% of its flows, or with 120 routers and 15 s epochs.
Commits b049b7b and 453cbba have an environment switch for the alternatives below.

## The objective and the solver

[docs/controller.md](../docs/controller.md#the-objective) states the objective. The expected overflow is Scarf's bound, which
needs only a mean and a variance. It replaces an eighth power, a quadratic penalty and a risk threshold.

The pattern LP was not kept for re-solves. It has two dense rows per full table and cannot hold a smooth cost. A local search on
64 fixed slices evaluates the true objective, starts from any plan and stops at any time. The two were not compared under one
policy.

Measured loads are not conserved along a path, so a search on them would find gains that are only noise. Coverage is therefore
valued by a fitted traffic matrix, and table space by the measurements.

| 400 routers, worst epoch, % | Ingress only | 0.3.0's loop | Objective, first version | With a deferred repair | With `--allow-overlap` |
|---|--:|--:|--:|--:|--:|
| dense-ample | 21.4 | 15.5 | 6.2 | 6.5 | 1.5 |
| dense-usual | 25.1 | 24.1 | 6.9 | 9.9 | 0.5 |
| dense-short | 21.8 | 19.0 | 11.9 | 11.9 | 0.0 |
| hierarchy-short | 38.1 | 30.2 | 24.1 | 20.1 | 15.1 |
| mesh-ample | 6.1 | 6.2 | 3.7 | 3.3 | 0.0 |
| mesh-usual | 38.9 | 29.7 | 12.5 | 11.0 | |
| mesh-short | 28.2 | 25.2 | 19.6 | 19.5 | |
| rings-ample | 2.1 | 2.0 | 2.3 | 2.0 | 0.0 |
| rings-usual | 21.1 | 18.0 | 11.1 | 13.3 | |
| rings-short | 15.5 | 12.8 | 10.2 | 9.6 | |

The two other hierarchies missed nothing with any loop. The fourth column also includes a higher cost of versions and a steeper
curve for the flows that a move records again. Empty cells are runs that had not finished when they were read.

## Link events

The first version repaired every overlap at once. On the small rings case that gave 124 versions in eight epochs and up to 109%
extra records. The trace showed why: a repair moved 11% of the flows and raised the cost from 0.09 to 0.14, although the overlapping
plan lost almost nothing, and the link then returned.

| The repair may wait | Small rings case, % | Versions | Eight networks of 120 routers, % | Versions |
|---|--:|--:|--:|--:|
| Not at all | 7.40 | 79 | 8.15 | 68 |
| Half an epoch (chosen) | 5.92 | 33 | 8.18 | 35 |
| One epoch | 5.71 | 18 | 8.09 | 34 |

An unlimited wait would keep the promise of no duplicates under one version only in name.

## Each idea alone

Four networks of 120 routers (dense-usual, mesh-usual, rings-ample, rings-usual). The whole design missed 5.85%.

| Change | % | Decision |
|---|--:|---|
| No slice search, so no move that relieves one site only | 12.38 | The search is the main gain. |
| No ranges for contexts outside the routes, which are a contingency plan that routers hold in advance | 6.57 | Kept. |
| No room for surges and failures (forecast error 0) | 6.04 | Kept. |
| No search that continues across solves | 5.77 | No measurable gain. Kept for networks on which one stage does not finish a sweep. |
| No return to the earlier plan after a flap | 5.79 | Removed. |
| A gravity model instead of the fitted matrix | 5.86 | No gain on generated demands, which mostly follow a gravity model. Kept for those that do not. |
| Routers stop released ranges at once | 6.93 | Not adopted. Extra records fall from 27% to 13%, so the other half does save flows. |
| A full table first erases the records of flows that it had seen before it owned them | 5.36 | Not built, see below. |

Shedding such likely duplicates first also cut a tight hierarchy of 16 routers from 0.48% to 0.19%. The model knows exactly which
flows a router has seen. A router would need a Bloom filter, and would have to withdraw its coverage claim for the moved ranges,
because the former owner may have shed the flow. [duplicates-first.md](duplicates-first.md) describes what was built instead.

Two more ideas gained nothing on the eight networks and were removed: a surcharge on versions just after a link event (8.18% with
it, 8.11% without), and a forecast error that grows with the rate of reroutes (8.15% without).

## The constants

On the eight networks of 120 routers, where the base missed 8.18%:

| Constant | Base | Other values |
|---|---|---|
| Weight of the next epoch | 0.5 | 0.15 (chosen): 8.00% |
| Forecast error | 0.1 | 0.3: 8.04% |
| Least gain of a version, relative to the loss | 0.01 | 0.002: 8.05%; 0.04: 8.23%; 0.005 is in use |
| Cost of an extra record | 0.005 | 0.05: 8.05%, with 14% extra records instead of 21%, but about one point worse on rings-usual at 400 routers |
| Weight of the worst path | 0.03 | 0.15: 8.59%, and the planned minimum rises from 0.59 to 0.66 |

The last one is a real trade-off. The least gain of a version, 0.01%, is the product's target for missing flows. The penalty for
uncovered walks, the ratio of one half for leaving a level plan and the limits on search effort are swept in [duplicates-first.md](duplicates-first.md). Eight and thirty times
the work per slice changed results by about a point, in both directions.

## Mistakes

- The first search copied a better slice's pattern before that slice had been repaired. The result overlapped and was discarded,
  and a level plan that moved 58% of the flows won instead.
- The objective first counted every record in a table as a distinct flow. Tables that were full of duplicates then looked like a loss of
  up to 55%, when the true loss was about 9%.
- The search spent all free slots on a surge that ended a moment later: 4.2% of one epoch on 16 routers, where 0.3.0's loop missed 0.6%.
  Staying on the level plan during a new overload, and a lower weight for the next epoch, brought that to between 1% and 1.5%.
- Starting routers get their version from a collector, which the leader took for a delivery time near zero.
- The first plan loaded edge and transit routers alike. On suvara-realistic.toml the largest edge router was offered 2.8 times its budget
  until the second version. We found that on this shared scenario, but derived the remedy from the number of edge neighbors. The first epoch went
  from 0.14% to 0. A fixed factor of 4 overloaded the cores of a small hierarchy.
- The model's routers all report at the same instant. With real processes the first plan saw only some routers' loads, moved 21% of the flows
  and was undone 60 ms later. The controller now waits two report intervals. The same wait after a surge gave 0.4% to 1.8% in six runs on 16
  routers, against 1.4% to 2.6% in three without it. It was not adopted, because it would delay the answer to every large surge.

## Real processes

The small rings case ran twice at de773a1 on a shared 32-core VM. Its epochs missed 3.8% to 7.1%. The offline plan misses 5.7% to 9.1%, and
recording at the ingress 9.6% to 10.1%. Extra records were 16% to 51%. With `--allow-overlap`, the first epoch missed 1.85% and the others at most 0.22%.

## Open

- The first version is still 2 to 3 points better on dense-usual and rings-usual. Undoing the later changes one at a time did not
  recover that. Halving the assumed cost of moves recovered about a point on rings, but hurt the small hierarchy. The search
  probably stops in local optima that the first version's many moves escaped.
- The surge epoch of suvara-realistic.toml misses about 0.3% in the model with either loop, now that repeats no longer shorten a delivery.
- Regret is often negative, and that flatters the controller. The offline plan maximizes the worst path first, and the controller
  does not.

## A gap in an idle network

The objective returned a cost of 0 when no traffic was measured, and no solve was due before the first traffic.
An edge router that was added while it was unreachable therefore got no ranges afterwards. The test of the
procedure for adding a router found it. The worst path's term now applies without traffic too.

## Later

The weight of the worst path and the delayed repair of overlaps were replaced; see [worst-path-first.md](worst-path-first.md).
