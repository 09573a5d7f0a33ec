# Level plans come before the pattern LP

## Problem

On suvara.toml a version needs 1 to 8 s to arrive and a link changes every 10 s or so, yet an epoch
may miss only 0.01% of its flows. No planner is fast enough to meet that by reacting: the ranges
must already be right for the routes after the event. Patterns are only valid for the routes that
they were found for, and a re-solve has 100 ms.

## Decision

One level per directed link, with each context owning the hashes between its two links' levels.
Any walk goes from level 0 to the last level, so it has no gap. A test fails each link of a
hierarchy in turn, and finds full coverage without duplicates under the unchanged plan.

Three orders are tried, and a looser one is taken only if it removes a fifth of the overflow:

| Order | Property |
|---|---|
| All contexts of transit routers | No duplicates after any reroute through them. The core collapses to one level, and the arcs between pairs of access links become implied. |
| Routed contexts | No duplicates on the present routes. |
| None | `allow_overlap`; see planner-options.md. |

The levels are found by a descent with shrinking steps, in which a minimum cut selects the tied
levels that move together. An LP solver was not tried here. The descent starts from the levels in
force, charges for each moved flow, is feasible after every step and takes any convex cost.

In the first benchmark, on a generated network of 400 routers, 100 link failures moved nothing and
100 surges that tripled one ingress moved at most 1.3% of the flows.

## Headroom

The cost is not the peak utilization alone. A router's utilization is multiplied by
1 + 0.6 × (the share of its traffic on its busiest link), which is what a tripling of that link
adds within 0.3 epochs. That raises the peak on four-plane from the least possible .725 (its largest
edge router's 544,000 flows over five tables) to .745. Its effect on missing flows was not measured
by itself.

## Mistakes

- The first interface promised that a whole epoch at the present rate always fits. A surge that
  spans two epochs can exceed the budgets as a rate and still fit into each epoch, so trimming
  ranges would lose flows for nothing. `is_load_transient` leaves overload to shedding.
- The eighth power turned linear at a weighted utilization of 1.2. On three routers in a line that
  made 90/60/90 as cheap as 80/80/80, which a test with a known optimum showed. It is now 1.5.
- The next epoch's weight under a transient load was guessed as 0.05. In a sweep of the closed loop
  on suvara.toml, 0.3 was better, and 1 was worse than 0.3.

## The gain of a range that shifts

The descent first counted a shift as newly owned hashes even if the context owned none. That overstated
the cost of moving the core's level, and the controller made up for it with a factor of 0.6 that had
been tuned on one scenario. An empty range gains exactly its new width, which is linear in the levels,
so it now has its own coefficients and the factor is gone.

A blend of the two formulas by the range's width was rejected on paper: it credits a narrow range for
shrinking, which overstates the relief by up to 75%.

The change also ended the slow re-solves. On four-plane, p99 after a surge fell from 195-224 ms to 73 ms.
Our explanation, which we did not confirm by a profile of the old code, is that the larger move now
removes the overflow under the first order, so that the second order need not be solved.
