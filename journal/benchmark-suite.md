# A benchmark suite and its references

## Problem

The controller was developed on one scenario, in which it missed nothing, and it missed up to 41.9% on
other networks of the same size. A missing share alone also does not say whether memory, the planner or
the controller is at fault.

## Making it fit one machine

Twelve scenarios at full size take well over an hour. Compressing time would shorten every delay but not
the planner's solves, so it measures another controller. Scaling flows and budgets by 0.1 leaves the
planning problem as it is, and lets all scenarios run at once. Both are options, and figures use the second.

Budgets are fixed numbers. `generate` can derive a budget from a plan, but the scenarios would then
change with the planner.

## References

**Table space** is a maximum flow from groups of flows with the same routers to the budgets. It is a
specialized Dinic's algorithm, because ring networks give millions of edges per epoch. A library was not
measured. A test compares it with the minimum cut over all sets of routers.

**The offline plan** is evaluated on the true paths. The guess was that detours and discards would cost a
pattern plan one or two points, which would otherwise count as regret. It was wrong: the true paths gave
0 to 0.2 points more than the shortest paths, presumably because a detour passes more owners.

**Unavoidable regret** was 0 in the worst epoch of every development scenario that ran. Before a
version arrives, a surge rarely exceeds a router's whole budget. It does use up slots that are missing
later, and this bound does not count them.

## A reference that was too easy

The first release run, of the four `usual` development scenarios at 4173e5c, had a median regret of
−5.3 points, and only 5 of 20 epochs' plans had converged. The guess that the time limit weakened the
reference was wrong. `flowstitch plan` on the scenarios' demands, with one thread:

| Network | Objective | Time limit | Worst path | Total |
|---|---|--:|--:|--:|
| dense | Worst path first | 20 s | 0.618 | 0.929 |
| | | 90 s | 0.620 | 0.929 |
| | Total only | 20 s and 90 s | 0.212 | 0.958 |
| rings | Worst path first | 20 s and 90 s | 0.587 | 0.778 |
| | Total only | 20 s and 90 s | 0 | 0.849 |

The offline plan gives up three to seven points for its worst path. The running cluster does not: its
`min_listed_coverage` on the dense network was 0.08 to 0.17. It also records some flows twice while
versions overlap, which no offline plan may. A regret target against the offline plan alone could
therefore hardly fail, so the suite prints the regret against the best total as well.

## Other runs at 4173e5c

One run each, on a 32-core VM that other work overloaded. None had a violation.

| Run | Result |
|---|---|
| `--only usual --flow-scale 0.1` | Worst epochs: hierarchy 0, dense 6.6%, mesh 8.9%, rings 14.1%. The former controller in a partly unoptimized build had 0, 11.5%, 22.7% and 20.7%. |
| The same with `--allow-overlap --epochs 3` | 0, 0.27%, 6.3% and 2.0%. The table space bound was 0 in each. |
| `--set design-target --flow-scale 0.2 --epochs 3` | 38.3%, 36.6% and 36.2% missing, with regrets of 2.9, 1.3 and 0.9 points. Reports took at most 6.8 s, with a collector killed. |

In the last run, reading the reports and checking one in three of 33 million flows per epoch took 171 s.
The offline plans took about eight minutes more. A later run at full size therefore took its offline plans from the model.

## The reporting set

It ran once, at 667b807, with a seed that was drawn after the controller's last change. The next section has
its results. That build still had a flow table bug
that gave about one flow in 1,000 an extra record.

The 14 scenarios took 10 min 49 s and 207 CPU minutes. Their replay needed about 14 cores on average,
and other work took about 10 more. The assumption that this average fits 32 cores was too simple: all
5,300 routers close their epochs at the same moment, and the replay lagged by 3 to 18 s. Giving the
runs different epoch boundaries should help, and has not been tried.

## The second run of the reporting set

After the changes of [duplicates-first.md](duplicates-first.md), the set ran with a new seed, 9556, in a clang `-O2` build. Its scenarios are harder, so the two
headline figures do not compare the controllers. Neither controller was run on the other's seed.

| Seed | Missing, median and worst | Ingress only | Worst loss to table space | Worst regret | Against the best total |
|---|---|---|--:|--:|--:|
| 46448, before | 2.7%, 30.1% | 12%, 47% | 2.3% | 4.0 | 8.5 |
| 9556, after | 4.5%, 48.1% | 13%, 66% | 35.9% | 1.2 | 5.4 |

A first attempt with all 14 scenarios at once exhausted the 64 GiB, lagged by five minutes and gave no result. With 11 at once, the lag stayed below 4 s.

The target for extra records now counts only those in tables that overflowed, because the others displace nothing. `--allow-overlap` was measured
only in the model, before the last changes: it missed 2.1% on average against a table space bound of 0.7%, and was 14.6 points from that bound in one epoch.
