# Why some reports understate by more than 1%

## Problem

An epoch's last report should give up at most 1% of the flows that are held, beyond those that only down
routers recorded. Nine of the 30 scenarios of `tools/run_fault_scenarios.py` exceeded a looser form of
that limit, by up to 19%, and nobody had looked at them.

## Causes

We listed the gaps and events of every failing epoch.

| Cause | Evidence | Remedy |
|---|---|---|
| The testbed took a slow answer with an early revision for the last report | A report with 0 manifests arrived 1 ms after one with 48, from concurrent requests | The final read is listed last |
| Overload of the test machine | Four clusters on two cores: restarts took 3 s, and routers were killed before they had closed the epoch before | Run at most one cluster per two cores. A node also no longer waits for an fsync before it starts |
| A range moves away from a table that has overflowed | Seeds 4, 8, 14, 17, 24 and 29 | None; see below |
| A killed router owned a hash, or lay on a flow's path, for only part of the epoch | Seeds 5, 8 and 20 | None: the flows are held by chance |

## Attempts

All on a 32-core VM with the same 30 seeds. The first three rows allow all records of the down routers,
and the last two only the flows that no other router holds.

| Variant | Within the limit | Worst excess |
|---|--:|--:|
| Release 0.1.0 | 21 | 19% |
| Retroactive release, and the final read listed last | 22 | 15% |
| Former owners also record until the epoch ends ([surge-response.md](surge-response.md)) | 22 | 11% |
| The same, under the stricter limit | 21 | 12% |
| The same with `--epoch-boundary-versions` | 26 | 2.5% |

The last row shows that moves in mid-epoch cause nearly all of the excess. It is not the default, because
it buys a tight report with lost flows: seed 24 misses 27.0% of its worst epoch instead of 9.5%, seed 30
12.1% instead of 5.5%, and seed 4 73% instead of 64%. In seeds 8 and 14 the moves gained nothing.

With the default path delay of 150 ms instead of 0, release 0.3.0 is within the stricter limit in 19 scenarios, and
its worst excess is 15.5%. With the down routers' share taken as a count, 16 are within the limit.

Two more ideas were rejected on paper. A separate shedding threshold for released ranges comes too late,
because a 40x surge has lowered the threshold before any version arrives. Weighting owners by time or by
their flow counts would be tight on average, but a router does not know paths, and one path can have all of
its flows in the bad period. Promise 4 would then be broken.

No computation from manifests can do better. Take two runs in which one context carries the same flows at the
same times, and only their paths beyond the neighbours differ: in one, a path's flows all precede the move, and
in the other they are spread evenly. The manifests are equal, so the reports are too, and the claim for that path
must hold in the first run. Only a design that holds fewer flows, or tags packets with their path, meets the limit.

## Decision

Reports keep the least weight over time. The limit is missed in epochs in which a table overflows or a
router crashes while its ranges or paths change.

## Release 0.6.0

The scenarios now have detours and discards, for which a report with any gap claims nothing. So no run is within 1% any more, with either release. One run of the 30 seeds each:

| Programs | Excess of the worst epoch: least, median and greatest | Missing share of the worst epoch, mean |
|---|---|--:|
| 0.5.0 | 4.4%, 5.3% and 40% | 10.8% |
| `e7027b7` | 4.2%, 5.4% and 34% | 11.0% |

The first sentence is an inference from the scenarios' options; the excess was not broken down by cause. No report overstated, and the argument above still holds.
