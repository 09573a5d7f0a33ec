# Why standby lowered the worst path

## Problem

On a tight hierarchy of 400 routers, the worst steady path had 0.24 to 0.51 where release 0.6.0 had 0.46 to 0.76 ([the comparison](large-flow-ranges.md#against-release-060)).
The suspect was the former owner that erases a range whose past nobody holds.

## Method

`bench/controller/control` gave 0.24 and 0.51 on that network too. A temporary change printed each epoch's worst path with its claims over time, the minimum without shedding or without evictions, and each version's assessment.
Scenarios have four epochs of 20.4 s, link changes and threefold surges. Cells are the mean % of flows missing and the mean worst path, without the first epoch. Each is one run at a load of 30 to 170, and
one epoch's worst path can differ by 0.3 between two runs. Runs with switches had their long solves cut to 0.7 s, or 2 s at 400 routers.

## Causes

In nine epochs of three hierarchies, the worst path had 0.50. Ignoring shedding gave 0.51, ignoring evictions 0.79, and both 0.83. So evictions did the damage, but the routers only erased what the planner had taken away.

**Repairs were blind to the worst path.** Every one assessed it at exactly 0, even under a complete plan. A slice counts only if its owner has held it, and a context without a load had an empty mask of held slices.
One path without traffic, such as an edge router's own, therefore had 0. It took the soft minimum's whole weight and could gain nothing, so the search optimized the total alone. Such a context lacks no flow, and now holds every slice (bug 1580).

| Variant, on three hierarchies of 100 routers | Missing, worst path |
|---|--:|
| Release 0.6.0 | 5.20, 0.53 |
| Before | 5.00, 0.50 |
| Before, with `--no-standby` | 5.55, 0.57 |
| Before, without erasing flows that ended before the move | 5.70, 0.51 |
| Contexts without a load hold every slice | 5.01, 0.56 |
| The same, and the slice search of the next paragraph | 5.10, 0.65 |

The fourth row disproves the suspicion: a table that may not erase sheds instead. Large flow ranges and moves in mid-epoch were not switched off again; [they cost at most 0.04](large-flow-ranges.md) and [0.14](worst-path-first.md).

**The fix exposed a second fault.** A level plan that fits ended the search, but the level solver ignores the worst path. Such a plan was now rejected, and one surge got no repair at all under a weight of 1: 2.9% missing instead of 1.1%.
The slice search now runs if a level plan saves flows but costs more in all.

**A full table evicted the ranges that it loses only in the next epoch.** The version for the boundary starts one guard interval early. The eviction for lasting overloads took it for a move, and withdrew
whole ranges for the whole epoch to free the few records with a packet in that interval. In one epoch without a repair, a context fell from 131 to 52 of 256 slices. The more the next plan moves, the more is lost. Release 0.6.0 has this fault too (bug 1581).
On three hierarchies with every table full, this fix alone changed the worst path from 0.46 to 0.49, which is within the noise.

## Options

Four hierarchies, a dense network and rings, with 80 or 100 routers, before the last fix. Two figures are the weight under a lasting overload and in the first epoch of one.

| Weight of the worst path in repairs | Missing, worst path | The dense network | The rings |
|---|--:|--:|--:|
| Release 0.6.0 | 14.5, 0.42 | 36.6, 0.14 | 30.2, 0.23 |
| Before | 12.6, 0.38 | 32.1, 0.03 | 24.9, 0.06 |
| 0.05 | 13.0, 0.44 | 33.0, 0.08 | 26.1, 0.13 |
| 0.2 (unchanged, chosen) | 13.6, 0.52 | 35.0, 0.21 | 26.9, 0.22 |
| 0.5 and 0.2 | 13.6, 0.52 | 35.6, 0.25 | 27.4, 0.24 |
| 0.5 and 0 | 13.6, 0.54 | 35.7, 0.26 | 27.4, 0.22 |
| 1 | 13.9, 0.54 | 36.1, 0.27 | 27.9, 0.26 |
| 0.5, and an unheld slice counts half | 13.8, 0.47 | 35.8, 0.20 | 27.9, 0.21 |

Counting unheld slices in the first epoch of an overload, when former owners mostly have room, left one surge's worst path at 0.05 instead of 0.44.
Six hierarchies with nearly enough room gave 0.27, 0.92 before and 0.22, 0.94 with the chosen row.

## Other networks

80 or 100 routers with new seeds, after the last change. The network of the last row found bug 1581.

| Network | 0.6.0 | Before | Now |
|---|--:|--:|--:|
| Hierarchy, 5,000 records | 9.5, 0.46 | 8.5, 0.31 | 8.8, 0.57 |
| Hierarchy, 6,000 records | 4.0, 0.74 | 3.8, 0.72 | 3.8, 0.79 |
| Mesh | 25.4, 0.20 | 22.8, 0.12 | 24.0, 0.27 |
| Dense | 20.8, 0.38 | 14.2, 0.06 | 19.7, 0.40 |
| Rings | 22.2, 0.24 | 15.9, 0.04 | 19.3, 0.19 |
| Three more rings of 60 routers | 13.7, 0.31 | | 12.4, 0.37 |
| Hierarchy with every table full | 16.3, 0.39 | 16.6, 0.50 | 16.3, 0.56 |
| Another, with 16 link changes | 23.1, 0.31 | 23.1, 0.37 | 22.9, 0.42 |

**On rings and dense networks, most of standby's gain in flows had been taken from the worst path.** Hierarchies keep most of theirs. One network of rings stays below 0.6.0; a weight of 0.4 gave it 21.4, 0.32.
The network of the problem now has 0.62 and 0.74 in the model, and misses 4.65% as before.

## Real processes

A hierarchy of 120 routers, 360,000 flows and 6,000 records in each of three 20 s epochs, six link changes and three surges, seed 40217, from the generator of 0.6.0.
Three alternating runs each, at a load of 30 to 130, kept all promises.

| | 0.6.0 | Now |
|---|--:|--:|
| Worst steady path: epoch 1 | 0.09 to 0.21 | 0.49 to 0.61 |
| Epoch 2 | 0.47 to 0.60 | 0.64 to 0.74 |
| Epoch 3 | 0.32 to 0.42 | 0.61 to 0.71 |
| Flows missing from the worst epoch | 7.4% to 7.8% | 6.0% to 6.1% |
| Bytes missing | 2.8% to 3.0% | 0.46% to 0.49% |
| Extra records, epochs 2 and 3 | 5.8% to 7.1% | 1.7% to 4.3% |

Two earlier pairs used an intermediate build. In one of them, 0.6.0 had 0.74 in epoch 2. The network of 400 routers was not run again on real processes.

## Paths that a link event creates

A context on no route gets only the hashes that no path covers before or after it, so that a reroute causes no duplicate. Under a pattern plan that is often nothing, and the new path has only what its other contexts own.
A version comes too late, because the bound is the minimum over time and a full table has no standby entries to grant.

But the model had no new path at 0. At the moment of the event, the worst sampled one had 0.16 to 0.8 with every table full at 100 routers, and 0.22 or more on rings and a dense network. That is usually no worse than the steady paths.
Giving every such context a sixteenth of the hash space changed the least from 0.54 to 0.47 on one network, and from 0.16 to 0.44 on another, where the former code had 0.36. It can make any link event an overlap, and was not kept.

Bugs 1580 and 1581 both hit full tables, and bug 1581 can take a path's every claim. They are likelier causes of the zeros at 1,000 and 2,000 routers, but no run of that size has checked it.
In the run with 2,000 routers, the controller's own plans already had only 0.06 to 0.14.

## What remains

The worst path is still 0.1 to 0.3 below a plan of 0.84 on hierarchies with surges. A path that is beyond repair in the open epoch still takes the whole weight, and lets a repair lower the others to its level.
