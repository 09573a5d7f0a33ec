# Two epochs of `mixed-faults` depend on the plan that a partition freezes

## Problem

After the [controller's redesign](controller-reaction.md), the epochs from 72 to 84 s of `mixed-faults` missed 14% to 18% of their flows, against 5% with
release 0.6.0. The guess was that routers freeze under the plan for the preceding surge.

## Method

`flowstitch testbed --shards 2` on real processes, with both releases side by side on a 32-core VM at a load of 40 to 230. Each figure is one run.
"The window" is a six-epoch scenario with the events from 51 to 84 s, and the link events from 47 s, all 48 s earlier. A shift moves only the partition at 68.6 s.

## Cause

Eight routers are cut off at 68.6 s, r0 among them. At 73.5 s the flows that enter at r0's neighbor r6 rise 14.5-fold. No version can change r0's ranges, or give
their hashes to another router of the same path. The overflow of r0 and r6 is the whole difference: 10.5% of the flows against 1.6%, in runs that missed 12.7% and 3.9%.

The guess was wrong. The new controller had returned to a lossless plan at 65.7 s, and it answered the surge at r6 after 0.6 s, against 2.5 s.
It was 0.6.0 that still had a lossy plan from the earlier surges, under which r0 did not overflow. Neither controller can know which routers will be cut off, or where the next surge enters.

Missing flows, as the mean of the two epochs:

| Scenario | Variant | 0.6.0 | Redesigned |
|---|---|--:|--:|
| Whole | Unchanged | 3.9% | 12.7% |
| | Seed 2 | 17.0% | 16.0% |
| | Shift of -1.5 s | 13.2% | 7.1% |
| | Shift of 3 s | 5.7% | 11.3% |
| Window | Unchanged | 10.4% | 12.2% |
| | Seed 2 | 17.0% | 17.1% |
| | Seed 3 | 12.0% | 13.6% |
| | Shift of -3 s | 9.8% | 7.7% |
| | Shift of -1.5 s | 18.9% | 9.3% |
| | Shift of 1.5 s | 8.3% | 17.8% |
| | Shift of 3 s | 19.0% | 4.4% |
| Window with only link events before the partition | Seed 1 | 19.9% | 19.4% |
| | Seed 2 | 13.1% | 10.1% |
| | Seed 3 | 10.3% | 9.3% |
| Mean | | 12.8% | 12.0% |

Both range from 4% to about 20%, and the redesigned controller is lower in 8 of 14. The unchanged scenario is the best of 0.6.0's fourteen results.
In the four whole runs, the worst epoch missed 19.4% to 26.5% with 0.6.0 and 20.1% to 21.4% with the redesign, and the mean of all epochs was 7.9% and 7.4%.

**The controller is therefore unchanged.** Repeating one seed does not measure this variance, because it largely repeats the plans too. Compare controllers over seeds and shifted faults.

## A defect that these runs found

With frozen routers and an overload, the decision for the boundary can choose a plan with far wider gaps than its worst path needs. With only link events before the partition and seed 1, it
replaced a plan of about 0.30 on the worst path and 88% in total by one of 0.51 and 65%. The objective prefers that, but a later search from it reached 0.56 and 90%.

| Missing flows in the epoch after the decision, by run | |
|---|---|
| 0.6.0 | 19.6%, 11.2%, 11.3% |
| Redesigned | 28.9%, 27.4%, 24.2%, 10.9% |
| With a search from any level plan that conflicts with frozen ranges | 18.4%, 19.2%, 33.9% |
| With the search continuing after a decision while routers are frozen | 19.3%, 12.3%, 19.3%, 14.8%, 19.2%, 20.3% |

In this variant the redesign is worse. 0.6.0 chose similar plans in others (0.36 and 51%, 0.55 and 78%). The unchanged scenario had none in its two epochs.

The probable cause is that `make_steady_input` treats frozen routers as active. The linear program gives them ranges that they never receive, those become gaps, and the
decision counts as converged. Neither experiment was kept:

- The first still chose the plan of 65%, so that plan is probably not a level plan. In 24 single solves on a mesh of 12 routers, it lowered the total by up to 4 points.
- The second chose it in two runs, which then missed 14.8% and 20.3%. Its repair came only after the boundary.

**The fix gives the solve the frozen ranges as fixed owners.** The slice search already supported that. The simplex stage is skipped, because it lays out all slices anew.
On four meshes of 16 routers, with a quarter frozen and a 14-fold surge, the decision's worst path and total were:

| Seed | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| Before | 0.29, 53.5% | 0.63, 95.3% | 0.27, 49.2% | 0.24, 50.5% |
| After | 0.48, 63.7% | 0.77, 94.7% | 0.33, 55.4% | 0.38, 53.4% |

`BoundaryPlanAroundFrozenRoutersLeavesLittleForLaterSearches` has these cases, and failed before. On real processes, the variant's last epoch then missed 19.0%, 16.4% and 19.1%.
