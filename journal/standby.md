# Standby ranges and retroactive grants

## Problem

Most slots are empty, yet a range that moves in mid-epoch gives its former owner relief only for the future, costs the new owner the flows in progress, and adds nothing to a path's bound.
A prototype predicted that holding nearby hashes in empty slots would cut the loss in surges several times.

## Design

- **One more state in the ledger.** `held_ranges_` is what the table has had without interruption. Standby is that minus the claims. A grant is their intersection with a version, and the load report
  is the same set in 256 slices. Entries have version 0, bypass the shedder, and are all gone before any record is evicted. The close and the recovery free them before the audit list is written.
- **The version says how far back it grants** (`grant_from_us`). That one field also turns standby on, so routers are inert under an older controller. It is the cutover for boundaries and fences.
- **The forecast commits nothing.** A table can erase what it loses, so its load is the whole epoch's flows in its planned ranges. A slice that its owner has not held lacks the past, and raises no path's bound.
  While a router of 0.6.0 reports, the former forecast applies, and grants still work.
- **A grant omits the ranges that overlap on an earlier route.** At first it did not; see "Grants across link events".

## Method

`bench/controller/control` now runs the production `Recorder` instead of a copy of its rules. Figures are one run each, on a machine with a load of 20 to 300, and exclude first epochs. Two runs of one
variant on the tight set differ by up to 0.4 points and 0.03 of the worst path.

| Set | Scenarios of four 60 s epochs and 150,000 flows |
|---|---|
| Hot | Eight hierarchies of 80 or 100 routers that missed flows without standby. Six have threefold surges at their four largest routers. |
| Tight | Mesh, rings, dense and hierarchy of 80 routers with short budgets and surges up to tenfold: seven at first, later four of them |

Commit a82165bb has the switches of the first two tables, and "Try anchors, surge weights and path costs for standby" those of the third.

## What each part gains

| Variant | Hot: mean % missing | Tight (seven): mean % missing | Regret: median, worst | Worst path below offline | Extra records |
|---|--:|--:|--:|--:|--:|
| No standby | 0.26 | 12.2 | −1.0, 2.8 | 0.24 | 11% |
| Grants and erasing, with the former forecast | | 11.2 | −1.8, 1.7 | 0.15 | 17% |
| With the new forecast | 0.17 | 9.7 | −2.2, 1.3 | 0.21 | 14% |
| The same, erasing likely duplicates before whole ranges | 0.15 | 9.6 | −2.3, 1.4 | 0.32 | 11% |

**Erasing whole ranges without standby made things worse:** on eight other hierarchies, 0.107% were missing against 0.033%. The prototype had predicted half the loss, but its planner knew of the erasing
and ours did not. Routers therefore erase whole ranges only under a version that grants the whole epoch.

| Variant of the third row | Hot | Decision |
|---|--:|---|
| Lost ranges go from the top of the hash space, not from the farthest hash | 0.22 | Farthest: the new owner holds those longest |
| Whole ranges go before optional records | 0.15 | Chosen at first. With the cost of 0.5 it gave 0.12, and on small networks it doubled the first epoch's loss. Reverted. |
| An unheld past flow costs 1 or 0.5 instead of 0.8 | 0.15, 0.11 | 0.5. With the previous row, 0.3 gave 0.16. |
| The next epoch has weight 0.02; the forecast error is 0.05 | 0.21; 0.23 | Unchanged |
| A full owner gives up the ends of its own ranges, which neighbors hold, instead of shedding | 0.14; later 0.12 against 0.12 | Removed. Tables almost never shed any more. |

| Later variants | Hot | Tight (four): missing, worst path | Decision |
|---|--:|--:|---|
| Base | 0.12 | 9.7 and 10.1, 0.40 | |
| An unheld slice raises no path's bound | 0.12 | 8.7, 0.36 | Chosen |
| The same with weight 0.6 on the worst path; with weight 2 and dearer moves | | 8.8, 0.41; 9.9, 0.44 | Within noise, or a trade |
| Dearer moves alone | | 11.8, 0.50 | No |
| An empty ingress or egress context is near its end of the hash space | 0.11 | | Chosen |
| An empty transit context is near its siblings' bounds | 0.22 | | No: those are heavy and rarely gain ranges |
| With that, surging contexts lose standby first | 0.37 | | No |

## Real processes

400 routers, `--realistic`, five 30 s epochs, delivery in 0.5 to 4 s, and flows and budgets at 5% to 10% of Suvara's. Each pair ran at once on a shared machine, and broke no promise. Cells are `--no-standby`, then standby, without the first epoch.

| Network | Worst epoch, % missing | Bytes missing, % | Median worst path | Median extra records | Replay lag |
|---|--:|--:|--:|--:|--:|
| Hierarchy with threefold surges at its largest routers | 0, 0 | 0.01, 0.01 | 1, 1 | 2%, 2% | 0.3 s |
| suvara-realistic.toml with 90% of its budget | 0.94, 0.75 | 0.14, 0.16 | 0.85, 0.99 | 3%, 4% | 4.6 s |
| The same with a new seed and the final code | 0.73, 0.56 | 0.14, 0.11 | 0.95, 0.98 | 3%, 3% | 1.4 s |
| Rings, surges up to fourfold, with a new seed and the final code | 6.5, 3.9 | 3.2, 2.2 | 0.19, 0.29 | 27%, 15% | 0.7 s |
| Mesh, surges up to fivefold | 3.0, 2.1 | 1.9, 1.0 | 0.61, 0.61 | 3%, 9% | 1.1 s |
| Dense, surges up to tenfold | 16.4, 16.3 | 11.9, 10.0 | 0.19, 0.24 | 1%, 2% | 31 s: too slow to judge |

The other rows ran before the third table's choices, and with whole ranges erased before optional records. The offline plan of the rings misses 7.9% to 8.5% and has a worst path of 0.64, so the regret is
−4 to −6 points, and the worst path is 0.35 below that plan's. The target for it is 0.15.

At the design target, where every table is full, one run before the third table's choices missed as many flows as one without standby, but 9.9% of the bytes instead of 8.3%, most of that in two epochs. Its worst paths were 0.14 to 0.2 lower in four of
six epochs. The likely cause is that full tables erase ranges which no new owner has held, while that planner still credited them to paths. That was not checked.

A flood's flows take standby slots like any others, so a flood from all ingresses displaces standby everywhere. One run on a tight mesh lost 0.8 points to that.

**The target of 0.1% is missed where one site surges.** Its tables fill about 9 s after the surge begins, and give up their last standby entries just as the version arrives. Those are the inbound ranges that the site gains.
The former owners then erase ranges whose past nobody holds. A former owner cannot tell those from the ones that are safe to erase. The next step is a version that tells it.

## The packet path

Three runs on 32 idle cores. `bench/router/standby/run` gives millions of packets per CPU second, without and with standby:

| Flows per epoch, for 150,000 slots | 4% owned | 20% owned |
|--:|--:|--:|
| 140,000 | 31, 19 | 29, 19 |
| 745,000 | 34, 19 | 24, 18 |
| 3,000,000 | 34, 19 | 19, 15 |

`bench/router/live_rate/run quarter-owned` forwarded 4.7 to 5.0 million packets per second, against 4.3 to 5.1 with 0.6.0. No run had a capture gap, although one read one packet fewer than the 22 million sent. The router took 95 to 117 ns per packet
instead of 58 to 67, which includes the flood detector and the live counters, and its fullest ring reached 26% to 39% instead of 21% to 25%. Starting an epoch with a multiple of the last one's reach would save insertions, and was not tried.

## Missing bytes

Unassigned ranges do lose large flows. Without standby, the dense network's first epoch, under a level plan that only overflows, missed 15.9% of the flows and 3.5% of the bytes. Under pattern plans it missed 15% to 16% and 8% to 17%. The mesh gave 1.9% and 0.5%, and
then 2.3% to 3.0% and 1.9% to 2.6%. Standby lowered the mesh's missing bytes from 1.9% to 1.0%. [Large flow ranges](large-flow-ranges.md) are the fix.

## Grants across link events

At first a grant reached back across link events, so a version could have two owners on a former path, or cover a silent router's share of it. A new check in the simulation found that in 6 of 120 seeds.

The paths that an event removes are those through a context that no longer leads to their target. `FormerPaths` keeps that part of each target's graph. One pass in each direction, with a slice mask and a hull per vertex, finds a version's
overlaps on it. The version lists them, and routers begin those ranges at receipt. A silent router keeps its ranges, so the same rule protects its share.

Mean % missing and worst path in `bench/controller/control`, for 80 routers, 20 link changes and 4 surges in four epochs. One run each, at a load of 60 to 150, without the first epoch:

| Network, budget | Unlimited grants | From the last link event | Without overlaps (chosen) | The same, continuing flows first (chosen) | No standby |
|---|--:|--:|--:|--:|--:|
| Hierarchy, 6,500 | 0.02, 0.90 | 0.81, 0.87 | 0.02, 0.89 | 0.02, 0.95 | 0.16, 0.96 |
| Hierarchy, 6,500 | 0.02, 0.95 | 0.02, 0.82 | 0.01, 0.96 | 0.02, 0.90 | 0, 0.94 |
| Hierarchy, 6,500 | 0.88, 0.79 | 1.53, 0.80 | 1.09, 0.67 | 1.22, 0.66 | 1.32, 0.69 |
| Hierarchy, 4,000 | 0.90, 0.73 | | 0.96, 0.60 | 0.84, 0.70 | 1.73, 0.69 |
| Hierarchy, 4,000 | 7.9, 0.29 | | 8.1, 0.24 | 8.0, 0.21 | 10.0, 0.44 |
| Mesh, 2,400 | 19.7, 0.17 | | 19.7, 0.13 | 19.7, 0.13 | 21.2, 0.31 |
| Hierarchy, 2,400 | 28.9, 0.10 | | 29.2, 0.11 | 28.8, 0.06 | 30.7, 0.19 |

A fourth hierarchy with 6,500 missed nothing in any variant. In the three tightest networks, standby trades 0.1 to 0.2 of the worst path for about 2 points of flows.

A time limit is worse than no standby in two rows, because the planner has counted on grants until the event. It remains for routes that the controller does not know. The first attempt also used it whenever one request
combined two events, and the first row then missed 1.07%. The planner now follows up to 8 skipped states, and one at 1,000 routers.

## Late versions

Two tests with epochs of 4 s missed 1.05% and 1.18% at a load of 300. The replay's lag was the wrong guess: stopping it for 1.5 s cost at most 0.3%. Versions that arrive 0.4 to 0.8 s later do reproduce it.
The former owner then erases whole ranges whose new owner has just given up its standby. Mean and worst % missing of six seeds, in the model of the test with 16 routers:

| Variant | Delivery in 0.1 to 0.6 s | 0.5 to 1 s | 0.9 to 1.4 s |
|---|--:|--:|--:|
| No standby (four seeds) | 0.21, 0.41 | 0.44, 0.51 | 1.64, 2.28 |
| Whole lost ranges first | 0.21, 0.45 | 0.95, 1.44 | 1.25, 1.67 |
| Their records with a packet after the move first (chosen) | 0.10, 0.17 | 0.60, 0.93 | 0.69, 0.91 |
| Gained ranges first | 1.79, 2.16 | 1.82, 2.00 | 1.83, 2.24 |
| The forecast's error applies to the whole epoch | 0.38, 0.61 | 1.28, 1.52 | 1.49, 1.90 |
| The forecast without standby | 0.11, 0.34 | 0.78, 1.36 | 1.15, 1.43 |

The chosen order withdraws more of a lost range's claim, which matters if the range returns. small-realistic.toml misses at most 0.06% in the middle column, and up to 1.3% in the last, where no standby gives up to 0.8%.

## Bytes with every table full

Two hierarchies of 60 routers with 1.23 times as many flows as slots did not repeat the design target's higher loss of bytes. With real processes, standby missed fewer bytes in all 12 epochs: 11.0% against 12.5% with unlimited grants, and 10.7% against 13.0% without overlaps.

## Surges at one site: what did not reach 0.1%

Hierarchies of 80 routers with threefold surges at their largest routers, in `bench/controller/control`. Where the offline plan is complete, the worst epochs miss 0.1% to 1.5%. In most of those cases, the lost flows ended before a
version, lie in a range that the site's core erased, and have a new owner that had not held it. One such version moved 43% of all flows. Cells are the mean % missing and the mean worst path.

| Variant | Networks | Before | After |
|---|---|--:|--:|
| The version names the lost ranges that a new owner lacks, and the others go first (commit "Try versions that name the lost ranges...") | Four, replayed | 0.29, 0.81 | 0.27, 0.85 |
| The same after the continuing flows | | | 0.27, 0.81 |
| The same, also erasing large flows there, and flows of up to 16 means elsewhere | | | 0.24, 0.86, and four times the missing bytes |
| Erasing flows of up to 16 means, without such a version | | | 0.25, 0.81, and three times the missing bytes |
| Gained ranges before the unheld ones | | | 0.36, 0.81 |
| A surging context keeps standby farther | Four | 0.29, 0.81 | 0.25, 0.82 |
| An unheld flow costs 1; the next epoch has weight 0.02; the forecast error is 0.1 or 0.4 | | | 0.35; 0.40; 0.33, 0.30 |
| Standby reaches farther toward a surging link; toward a busy link; both | Eight | 0.30, 0.85 | 0.31; 0.34; 0.33 |

None was kept. I had expected the first to remove most of the loss, because the cores end with as many duplicates in lost ranges as they lose flows. Changing the order hardly changed that count. No order helps once a table must erase
all that it has lost. What remains is standby that the controller places, from plans for hypothetical surges.

## A priority plan

With `--allow-overlap`, exporting every standby entry is a priority plan whose priority is the distance from the own ranges. On seven replayed networks it lowered the mean loss from 1.07% to 1.05%, and raised the extra records from 36% to 110%.
The prototype's priority, the share of a slice that no other table keeps, was not built. It may still gain: the tight mesh missed 7.3% while its full tables held 17% duplicates.

## CPU time in the testbed

30 routers with ample budgets, sampled by `perf` at a load of 40 to 200, took 23.1 CPU seconds against 10.7 with 0.6.0. The cost is spread: about 2.5 s for the live view, 2.5 s for standby, 0.3 s for floods, and the rest in functions that both
releases have, and in the kernel.

| Change | CPU seconds |
|---|--:|
| The live view's sketches prefetch entries, and clear them without `rep stos` | 1.9 to 1.1 |
| The scan for standby entries has no branch | 0.5 to 0.4 |
| A table of coarse slices finds most claims | 0.3 to 0.2 |
| New contexts need no second lookup | 0.2 to 0 |

The total fell to 19.3 s, partly because the load was lower. Most of the rest is the features' own work: every packet updates a table entry and, at an ingress, two sketches.
