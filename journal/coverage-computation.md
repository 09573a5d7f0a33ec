# Computing coverage

## Problem

A report is due 2 s after the epoch's end at 400 routers and 5 s at 1,000, on three replicas. Every
router receives and releases each version at its own time, so a path's coverage is a minimum over
time and hash, and there are 0.4 to 2.6 million paths.

## The time model

The timestamps of one packet on a path lie in a window of one guard interval. Shortening each period
of recording by the guard interval, and starting each period of routing that much earlier, turns the
question into one about instants. Periods of successive versions must be joined per hash first;
otherwise a context that keeps a range would seem to lose it at every version change. A reference that
tries every microsecond of 40 µs epochs agrees with the product on every path of 610 random epochs.

The definition takes the least weight over time, so a short outage costs the router's whole share. In
one run of small-faults.toml the worst epoch missed 2.5% of its flows, and the largest understatement
was 2.7%. A time average would be closer there, and wrong if a surge fell into the outage.

## Options that were not built

- Bit sets over time ticks. A handover's overlap can be shorter than a tick, and coverage would then
  be below 1 although everything is held.
- One check per version. It is wrong when the previous version stays in force until the next but one
  arrives, which happens during link flaps.
- Bit sets over hash slices for each time window. The estimate was 640 MB at 50,000 contexts.

## Steps

CPU time of `bench/collector/coverage/run` on four-plane (408,640 paths, 11 versions, 7 routing states). These
are single runs on an overloaded two-core machine, where another run of the first row took 1,751 ms.

| Step | Commit | CPU |
|---|---|--:|
| Range-list arithmetic per path; a map of states per link | 6b62928 | 1,102 ms |
| One sweep over hash segments, without allocation | 277325e | 710 ms |
| Bit sets of routing states in the path search | 35f5101 | 225 ms |
| Distances shared between routing states | 723fd89 | 322 ms, 708 ms under perf |
| Distinct recordings stored once, behind sorted keys | 4674b27 | 337 ms under perf |

The expectation was that Dijkstra's algorithm would dominate after the second step. The gain from
sharing distances was lost in the noise, and the profile showed something else: looking up contexts
in `std::unordered_map` took 16% of the whole benchmark, and the sweep 7%. Sorted keys cut the lookup
to 3.6%.

The next table is from a 32-core VM, three alternating runs each. The last step, 68c3a1e, added
threads; its gain is the ratio of the last two columns. four-plane had two cores and the others eight.

| Input | Paths | Before | After, CPU | After, elapsed |
|---|--:|--:|--:|--:|
| four-plane | 408,640 | 553-579 ms | 134-194 ms | 105-185 ms |
| 1,000 routers | 2,564,480 | 5.1-6.0 s | 0.86-0.99 s | 214-242 ms |
| 1,000 routers, budget 30,000 | 2,564,480 | no result in 90 s | 4.1-4.6 s | 648-720 ms |
| flat-mesh | 161,684 | 5.2-12.6 s | 1.3-2.1 s | 250-413 ms |

The flat-mesh plans stop at a time limit, so their manifests differed between runs (32 to 52 MiB).
The first version was fast enough on four-plane. Only the inputs with tight budgets, whose paths have
many ranges, showed that it would miss the deadline.

## Polling

Manifests arrive one by one, and each changes the report. The revision hashes only manifests,
histories and fences, so batches and versions cause no computation. Three first choices were wrong:

- To limit computation, a replica answered from its previous report for a while, on the argument that
  an old report only understates. The independent history check saw 305 manifests from one replica and
  then 258 from another. Requests now wait out the interval and read the quorum again.
- An epoch without a history used the newest topology that the process had read. The same check saw
  120 and later 106 paths under one revision, because a later link failure leaked in. The stand-in is
  now the last history saved before the epoch, and its id is part of the revision.
- Six whole reports were cached, and polls used them. At 1,000 routers with full tables a collector's
  memory rose by about 490 MiB per epoch; the reports' share of that was not measured. Polls now use
  the summaries, and two reports are kept.
