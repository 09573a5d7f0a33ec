# The worst path first, in the running cluster

## Problem

Release 0.4.0's controller weighed the worst path at 0.03. On 120 routers in rings without any event, that path got 0.25 to 0.35 where `plan`
gave 0.63, with 7% to 21% extra records. The design requires the minimum first and then the total, from a linear program.

## Method

Most figures come from the model in `bench/controller/control`, which now also estimates `min_steady_coverage` from sampled paths and hashes.
They are means over the epochs after the first, from one run of each scenario with a development build on a busy 32-core VM. Solves have
deadlines, so runs differ: two runs of one build on the events set missed 10.58% and 10.40%. Treat less than about 0.4 points of missing flows
or 0.04 of the worst path as chance.

| Set | Scenarios |
|---|---|
| Steady | Rings, dense and mesh with 120 routers, 15 s epochs and no event |
| Events | Six of the suite's development half, with 100 routers and 15 s epochs |
| Small | Fourteen of the same, with 48 routers, 12 s epochs and two seeds |
| Hierarchies | Twelve of 100 routers with threefold surges, and budgets near the limit of full coverage |

Commit 9edbefd has switches for the surge forecasts, the floor and the headroom by concentration. The other rows change one constant or skip one call.
[docs/benchmark-suite.md](../docs/benchmark-suite.md#results) has the final results on real processes.

## Without events

The first attempt ran the linear program in the background and cut over at the boundary. It reached `plan`'s 0.633, but repairs in mid-epoch
lowered that to 0.48. An optimal plan fills its tables, so noise always forecast an overflow, and the search then traded the worst path for the total.
Disabling repairs lowered the worst path of dense networks with events from 0.44 to 0.25.

| Change | Effect |
|---|---|
| Under a lasting overload, search only after the loss has changed by a tenth. Ignore 0.01 of gain on the worst path. | Rings on real processes: 0.56 to 0.61, and six versions in a whole run. Measured together with the next two rows. |
| Deactivate the former version as of the boundary, and start the new one a single guard interval before it | At most 0.2% extra records, although such a version moves 20% to 34% of the flows |
| Place each pattern where the present owners resemble it most | No measurable effect on extra records, which were 0.1% either way |
| Leave 1, 3 or 4 standard deviations of room in each table | Worst path 0.618, 0.663 and 0.668, with an equal total. 4 was chosen. |
| A threshold of 0.15 or 0.2 instead of a tenth | 0.642 and 0.662 against 0.656: chance |

We had expected stable plans to need a nearest optimum in the linear program. They do not, because a move at the boundary is nearly free. The
program still picks any optimum.

## With events

The offline plans miss 9.25% on the events set and 11.09% on the small one, with worst paths of 0.76 and 0.72.

| Change | Events: missing, worst path | Small: missing, worst path | Decision |
|---|---|---|---|
| Base | 10.40, 0.38 | 11.92, 0.30 | |
| A version's cost does not double with each active one | 10.21, 0.36 | 11.52, 0.29 | A factor of 1.5, because a link event needs a free slot among the eight versions |
| The same, and the next epoch's plan ignores surges younger than an epoch | 9.44, 0.30 | 11.36, 0.29 | Removed: it gained on one set only, and lowered the worst path there |
| The same, and repairs count half of such a surge | 10.41, 0.37 | | Removed |
| No doubling, and the open epoch's lowest minimum is a floor with no reward above it | 9.92, 0.34 | | Removed |
| No doubling, and a search after each removal of overlaps | 9.98, 0.33 | | Removed |
| No doubling, and a forecast error of 0.2 at the boundary or 0.15 in repairs, as insurance | 10.24, 0.30; 9.96, 0.36 | | Not adopted |
| No doubling, and no eviction of lost ranges | 11.51, 0.41 | | Not adopted |

A full search instead of the least removal of overlaps missed 9.60% against 10.58%. It was not adopted, because such a version must be prompt and small.

The next rows are on the small set, with the factor 1.5.

| Change | Missing | Worst path | Extra records |
|---|--:|--:|--:|
| Base, with a weight of 1 on the open epoch's worst path | 11.63 | 0.30 | 20.5% |
| Weight 3 | 11.71 | 0.30 | 21.9% |
| Weight 0.2 (chosen) | 10.89 | 0.31 | 19.4% |
| Five times the cost of an extra record | 12.33 | 0.33 | 15.6% |
| No eviction of gained ranges | 11.84 | 0.32 | 20.4% |
| No eviction at all | 12.65 | 0.40 | 20.5% |

## Why the worst path stays low

No weight moves it. A report counts a hash only if it was held for the whole epoch, so a range that a path gains in mid-epoch adds nothing, and one that it
loses subtracts fully. We recomputed the bound of 12 epochs while ignoring one cause at a time.

| Ignored | Mean bound |
|---|--:|
| Nothing | 0.22 |
| Retained shares below 1 | 0.24 |
| Records that former owners erased after a deactivation | 0.27 |
| Evicted ranges | 0.50 |
| Both of the last two | 0.68 |

Evictions dominate. They save flows, and another router usually holds the evicted ones, but no manifest may claim them. Forbidding them gains only 0.1, because the tables then
shed, and misses a point more. Missing flows are the main number, so they stay. We concluded that the collector should count evicted ranges where that is sound.
The next section shows that this was wrong: most evicted ranges are real gaps.

## A second attempt on the worst path

Commit cd1ad26 has a switch for each row of this section and the next, named in parentheses. The set has the eight tight scenarios of the development half
with 60 routers, six 12 s epochs, a flow scale of 0.06 and the seeds 1 and 2. Figures are means over the 70 epochs whose offline plan is incomplete; its worst path is 0.666.

| Change | Regret, points | Worst path | Extra records |
|---|--:|--:|--:|
| Base, two runs | −0.33, −0.33 | 0.279, 0.263 | 17.0%, 17.4% |
| Reports count every evicted lost range until its cutover, which bounds what a sound rule could gain (`CLAIM`) | −0.50 | 0.315 | 17.5% |
| Repairs credit the worst path only with the ranges that each context has held since the boundary, at weight 1 (`GAIN`, `W`) | 0.14 | 0.276 | 15.5% |
| The same at weight 4, and a table evicts unclaimed records before it sheds (`UNCL`) | 0.77 | 0.276 | 15.0% |
| Quiet contexts keep their moved ranges, because these free few slots (`DENS`, `RDENS`) | 1.05 | 0.312 | 19.1% |
| Only evictions that cost no claim: a new owner's records that ended before the cutover (`EARLY`, `LOST`, `GEV`) | 0.53 | 0.352 | 17.6% |
| A router admits an evicted range that it is granted again, and repairs after the decision plan for the boundary (`REGR`, `LATE`) | −0.53 | 0.236 | 17.4% |
| No search under a lasting overload (`NOREP`) | 2.87 | 0.340 | 11.0% |
| No move in mid-epoch at all (`--epoch-boundary-versions`) | 5.35 | 0.416 | 6.0% |

None was adopted. Even without any move, the worst path stays 0.25 below the offline plan, which knows the epoch's surges from its start. That is most of the
shortfall of 0.39. The other 0.14 is the price of moves that save 5.7 points of flows. The best exchange is 0.08 of the worst path for 0.9 points, but it
also doubled the loss under complete plans, from 0.06% to 0.13%. A rule in the collector would gain at most 0.04, and less once it is limited to what all walks hold.

Our guess, not tested, is that crediting only continuous ranges fails because the forecast lets a surge last until the epoch's end. The search then lowers other paths to a
minimum that never comes about.

## Overlap

Only the linear program made cuts. A plan for a surge mixes cuts and patterns, and the logs showed its gaps staying for the rest of the epoch after the surge had ended.
A step that replaces a slice's pattern by the cheapest cut closes them. With overlap, 32 epochs of the set have an incomplete offline plan and 48 a complete one.

| Change | Regret: mean, median, worst | Worst path | Missing under complete plans |
|---|--:|--:|--:|
| Base | 1.18, 0.50, 8.6 | 0.247 | 0.52% |
| Base again | 1.46, 1.17, 9.3 | 0.265 | 0.52% |
| A pattern can become a cut (`CONV=1`, chosen) | −0.25, −0.34, 5.0 | 0.248 | 0.38% |
| A cut can also become a pattern (`CONV=3`) | 0.11, 0.09, 7.2 | 0.235 | 0.40% |
| The same at weight 1, leaving a level plan for a saving of 10% (`DEC`) | −0.06, 0.16, 6.8 | 0.229 | 0.34% |
| Former owners always evict (`LOST=0`) | 0.86, 0.39, 7.9 | 0.197 | 0.37% |
| `REGR` and `LATE` | 1.35, 1.06, 9.2 | 0.230 | 0.48% |
| Ten times the cost of an extra record in a new overload, and `DENS` | 1.98, 1.57, 9.9 | 0.347 | 0.56% |

Real processes confirm the gain. The four reporting scenarios with short budgets ran once on seed 5243 with optimized builds of 0b3845e, before the change, and of 7974f86. In their ten epochs with an incomplete
offline plan, the regret fell from 2.0 to 0.1 points in the median, and from 9.5 to 4.2 at worst. One epoch with a complete plan still misses 2.9%, against 3.4%. The worst path did not improve.
The later build also has the third fix of the next section.

## Gaps that stayed

The simulation's seeds 44463, 109473 and 218219 ended with a gap although budgets were ample. There were two causes.

- The leader looked for gaps on unplanned walks only in sampled paths and 64 slices. It now tests every walk and hash.
- The penalty for a gap, 0.1% of the flows, can be less than the cost of the moves to a level plan. At the boundary, a plan without a gap now always wins if it fills no table beyond 70%.

The second change fixed seed 218219. The other two also needed the first, and a test of the routed contexts alone did not suffice.

A trace of the model showed a third case. Routes changed between the last solve and the decision, and one stage of the search adapted a complete plan only to 0.79 and 92%.
That counted as converged, so the whole next epoch missed 6.3%. The search now continues. On the tight set, two runs gave a regret of −0.44 and −0.56, with an unchanged worst path.
That build also had the contingencies of the next section, which do not apply under a lasting overload.

## Insurance

The design proposed rows for the likeliest surges and link failures, as a third stage of the linear program. Complete plans are
nearly always level plans, which do not come from that program, so we first tried more headroom in their cost. None of it helped on the hierarchies.

| Headroom | Missing | Worst path |
|---|--:|--:|
| A forecast error of 0.2 for every table (kept) | 2.95 | 0.750 |
| 0.35 | 3.02 | 0.745 |
| In proportion to the largest share of a router's traffic on one link | 2.95 | 0.755 |
| A version for 2% of the cost instead of 10% | 3.03 | 0.736 |

The two runs that we traced lost their flows where two surges overlapped in time.

Commit 8e27682 then built the rows, for the level plan at the boundary. The events are a threefold surge of each ingress and egress, and the failure of each link with a loop-free alternate.
Each router that an event loads gets a row, whose cost is the event's probability times the flows that the table would shed. The figures are percentages
of flows missing in epochs with a complete offline plan, on hierarchies of 80 routers with threefold surges and 7,200 records per table.

| Surges and failures assumed per epoch, and their duration in epochs | 100 epochs | 470 other epochs | 495 other epochs, three alternating runs |
|---|--:|--:|--:|
| None | 0.041 | 0.046 | 0.047, 0.047, 0.047 |
| 4, 0, 0.5 | 0.026 | | |
| The same, with cheaper moves and a version for 3% of the cost | 0.046 | | |
| 16, 16, 0.8, with cheaper moves | 0.030 | | |
| 2, 4, 0.5 | | 0.073 | |
| 16, 0, 1 | | 0.055 | |
| 4, 4, 0.5 (the commit) | | | 0.048, 0.053, 0.047 |

The gain on the first set was chance. Extra records fell only from 6.6% to 6.3%, and with stronger assumptions a steady network published a version, so commit 5f5c53f removed the rows. In the three runs that we traced,
most losses came while the surges exceeded what any level plan could hold at their rates, although the epoch's totals fit. Room helps little there.

## A failed link's level

small-realistic.toml had been an expected failure. We removed that mark after one passing run, and four of the next six runs missed 1.2% to 1.4%. More headroom
changed nothing, and a burst of discards was a wrong guess. A count of one table's records by context showed the cause. The last few flows of a failed link
had moved its level to an end of the hash space, so one router recorded all of the link's traffic when it returned. With a cost of a tenth of a table
for such a move, six of six runs missed nothing. In the model, 0.02 and 0.5 did as well.

## An overlap with an unreachable router

Keeping it made the oracle report duplicates under one version, in 3 of 26 runs on an overloaded VM. In the run that we traced, routers had stalled, counted as unreachable, and then received
that version. A version now names such routers, and the oracle exempts only those. Withholding the version from them would have closed
the exception, but would also delay the confirmation of a restarted router.

## 1,000 routers

Computing both minimums in one pass, and checking the plan in force for overlaps only once, shortened each assessment. Their gains were not measured apart. In the
model, a version for a surge takes 0.4 to 0.95 s on a hierarchy that fits, and 1.45 to 2.9 s on one that misses a third of its flows. On the latter, two link
events that also needed a search took 7.1 and 7.7 s, which we did not analyze.

## Mistakes

- The model first ended a deactivated period before a slow router had received its successor, and so showed worst paths of 0.
- A bound for overlapping ranges that adds widths was too loose after a reroute, by more than 0.1. The bound per pair is back for that case.
- The thresholds for leaving a level plan compared whole costs. The worst path's term made them unreachable, so they now compare missing flows.
- The final runs used 200 routers and a development build, to fit three options into the time on a shared VM. They are not comparable with the 400-router
  figures of release 0.4.0, which was not run on the same seed.
- One of those runs reported a broken promise 4. A search of the true flows and a rerun with `--dump` showed a path that was listed for the epoch's first 5.4 s, and
  used by one flow in its last second. The oracle ignores those intervals, and still does.
