# Full tables give up duplicates first

## Problem

The suite showed a regret of up to 4 points, and losses in epochs whose offline plan is complete. We did not know how much of that
came from the solver, the delivery of versions or the routers.

## Method

Figures are percentages of flows missing per epoch in the model of `bench/controller/control`, one run each unless stated.
Differences below about 0.1 points on the mixed set are chance. Commits 3c206ce to 9ec9178 have a switch for most alternatives.

| Set | Scenarios |
|---|---|
| Mixed | The suite's development half with 100 routers, 12 s epochs and two seeds. Two of the 24 never missed a flow, and the later tables omit them. |
| Small | 18 hierarchies of 16 routers, whose offline plans are nearly always complete. |
| Large | 6 hierarchies of 200 routers that had missed flows although their offline plans are complete. |

## Attribution

The mixed set missed 5.78, and the offline plan with the best total 5.26. Unowned hashes accounted for 2.15. Full tables held
duplicates worth 3.44, and ended with free slots worth only 0.09. With the first rule below, it missed 5.45, and with instant delivery
4.99. Without link events the mean was the same, but the worst regret fell from 6.8 to 2.6 points. The solver was therefore not the
problem. Estimation error was not measured by itself.

## What a full table evicts

| Rule | Mixed | Small |
|---|--:|--:|
| Shed by priority, as before | 5.78 | 0.41 |
| Gained: ranges that the router gained in this epoch | 5.45 | 0.19 |
| The same, choosing slices with knowledge of all tables, which bounds what hints from the controller could gain | 5.33 | 0.16 |
| Only flows that the router saw before it owned them | | 0.20 |
| The same and gained | 5.27 | 0.10 |
| Only a flow's earlier record on another context of the router | | 0.32 |
| Only released ranges' records with a packet after the release | | 0.26 |
| The last two and gained | 5.28 | 0.08 |
| Lost ranges' records that began after the version arrived, then gained | 5.10 | 0.13 |
| Lost: lost ranges' records with any packet after it arrived, then gained (chosen) | 4.91 | 0.06 |
| Every true duplicate, which no router can know | 4.44 | 0.02 |

The two rows on lost ranges also erased released ranges in steps. That alone gained 0.05 and was not built. Knowing the flows seen before
would need a Bloom filter on the packet path, whose false positives would break a claim of full coverage.

## The price is a looser bound

An evicted flow may have changed its path, so the former owner cannot claim a withdrawn range even for the time before the move.
On real processes, the lost rule without any condition (6b38426) brought small-realistic.toml from 1.2–1.5% to 0–0.05% in 14 runs. But
an epoch of small-faults.toml then understated by 4.3 points, where the limit is 1. On 16 routers the understatement reaches 23 points.

| Remedy | Result |
|---|---|
| Withdraw only if 30% of the range's records are evictable | One of nine runs of small-faults.toml still exceeded the limit. |
| The same with 50% | Nine of nine passed, but the large set went from 0.04 to 0.10. |
| The lost rule only if the table was full in the last two epochs, or has no history (chosen) | The limit holds. small-realistic.toml misses up to 1.4% again on a busy machine. |
| Keep the claim, and hold a flow with several paths to the least of their bounds | Not built, because it weakens promise 4. |
| The collector counts such a claim up to the hash's bound over all walks | Not built. It should be sound, because a flow's last packet is never evicted by this rule. The condition could then go. It would raise the worst path of tight networks by [at most 0.04](worst-path-first.md#a-second-attempt-on-the-worst-path). |

The figures below were measured before that condition was added.

## Changes to the controller

Each row lists its changes against the first. All but the first also stop versions that move nothing from doubling the cost of the next one,
which alone gained 0.06 together with a higher limit on unreleased versions. Before any change, the three sets missed 6.31, 0.41 and 0.34.

| Change | Mixed | Worst regret after the first epoch | Small | Large |
|---|--:|--:|--:|--:|
| The routers' rules only | 5.52 | 7.2 | 0.06 | 0.09 |
| Plan for half the delivery time | 5.39 | 6.1 | 0.09 | 0.08 |
| Half the cost of moves | 5.30 | 3.6 | 0.12 | 0.08 |
| Late cutovers wait for the epoch's end, and plan for the next epoch alone | 5.17 | 6.2 | 0.16 | 0.13 |
| Forecast error 0.3 instead of 0.1 | 5.51 | 7.0 | 0.03 | 0.08 |
| The forecast counts on evicting 70% of a move's duplicates | 5.18 | 3.0 | 0.13 | 0.09 |
| The last two together | 5.19 | 2.4 | 0.12 | 0.09 |
| The same, counting on evictions only under lasting overload, and evicting after the cutover first | 5.13 | 2.8 | 0.08 | 0.04 |
| Chosen: the same with an error of 0.2, and a least gain of 10% while nothing is lost | 5.15 | 3.5 | 0.06 | 0.04 |

An error of 0.3 made a steady, half-full network publish a version. Moves for headroom also fill tables with duplicates, which a surge
then finds there.

- Cutovers at the epoch's end looked like free moves. Their gain vanished when former owners stopped at the boundary (5.44 against 5.45), so it came
  from a further epoch of duplicates. They were removed.
- Assuming that 60% of a surge is gone by the next epoch gained nothing (5.42 against 5.44).
- In a real surge, two slice searches delayed the main move by a second each. A level plan that saves 5% is now published at once. The model shows
  no difference.
- We rejected a planner that counts on released ranges. It would alternate between two plans in every epoch, which keeps promise 1 only in name.

Three constants had never been swept. Against 5.13, no penalty for uncovered walks gave 5.22, leaving a level plan for any gain 5.16, and a tenth
of the search effort per slice 5.08.

## Mistakes

Two batches of experiments reported 100% missing, because the model's ticks did not divide epochs of 10 s and 20 s. It now refuses such epochs.
A batch of 44 simultaneous clusters overloaded its machine and had to be discarded.
