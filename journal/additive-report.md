# A report whose paths add up

## Problem

At 1,000 routers with full tables, a report of release 0.6.0 took 40 to 80 CPU seconds, on every replica and often twice per epoch. Queries
waited for it. Each router has its own retained share, so no two suffixes joined, and each of 3 million classes paid for a sweep over
all hashes and times. The target is 2 CPU seconds at 1,000 routers, 8 at 2,000 and 30 at 4,000.

`coverage_bench` hid this: only every twentieth table overflowed. It now has full tables, 20 link events with a time error, five new plans,
former owners that keep or evict ranges, and audit lists of real size. It also reads an epoch of a real run.

## What real epochs look like

From testbed runs of 0.6.0 with 1,000 routers, 17 link changes per epoch, and a twentieth of the design target's flows and budget:

| Epoch | Routing states | Paths | Distinct range bounds | Held segments per context | Held throughout | Overlaps per path |
|---|--:|--:|--:|--:|--:|--:|
| Hierarchy, level plan | 38 | 3.6 million | 9,686 | 2.8 | 99% | 0.02 |
| Mesh, 6 versions | 40 | 3.2 million | 1,257 | 13 | 94% | 2.8 |
| Mesh, 13 versions | 33 | 3.0 million | 540 | 19 | 74% | 30 |

Overlap is usual, because a former owner with room records until the epoch ends. Three fifths of the meshes' overlaps are with evicted ranges.

## Options

| Option | Result |
|---|---|
| Credit each context with the hashes that no later context of any path holds, and solve shortest paths | Not built alone. An overlap on one equal-cost branch removes the credit on all of them, so no tolerance can be promised. It is the upper envelope of the classes below. |
| Dense arrays of hash slices and times, with vector instructions | Not built. A context would take 5 to 16 kB, and level plans have thousands of bounds, whose rounding loses the exact 1. |
| Branch and bound for the minimum, and a sample for the mean | Not built. The estimate was a gain of 3 at 1,000 routers, without the pair matrix, and none where a plan makes many paths equally bad. |
| A cache of the overlap of two contexts | Not built. By estimate, a mesh has 3 million such pairs, so a lookup misses the CPU's cache as a join does. |
| Divide the egress routers among the collectors | Not built. Eight threads now need 0.4 to 1.5 s. |
| Sum each path exactly at its critical times, and subtract overlaps | Chosen |

The last needs the minimum over time of the mean over hashes, which is additive and never below the former bound.

## Steps

CPU seconds of single runs on a shared 32-core Xeon VM at a load of 15 to 130. Runs of one build differed by up to 1.7 times, so small steps say little.

| Step | Mesh, 6 versions | Mesh, 13 versions | Real hierarchy | Simulated hierarchy |
|---|--:|--:|--:|--:|
| 0.6.0 | 39 to 43 | 55 | 4.7 | |
| Sums and overlaps, with the causes of every path (00475293) | 5.8 | 18.3 | 2.2 to 2.8 | 4.5 |
| Causes from a sample; evicted ranges leave the sums; masks of fixed size | 3.1 | 6.2 | 1.5 | 3.0 |
| An array of suffixes, with prefetching | 3.0 | 5.4 | 1.9 | 3.2 |
| Manifests decoded once; counting sorts in the audit join | 2.9 | 5.5 | 1.7 | 2.3 to 2.9 |
| One graph of walks for all eight parts: that phase alone | 0.35 to 0.20 | | | 0.49 to 0.26 |
| 512 slices instead of 1,024, against the run before | 2.7 to 2.7 | 5.2 to 5.9 | | 2.9 to 2.1 |

What failed:

- Prefetching was expected to halve the evaluation, whose samples lay on loads. It gained a tenth on one input and nothing on the others. The array stays, because
  it limits the suffixes instead of the paths, and lets a revision skip subtrees.
- A separate search for each run of shared mask words gained nothing, and 2,048 slices were slower on four of six inputs.
- The first sample was systematic, with offsets from the golden ratio. On a ring it drew the same ingress routers again, and a gap was 63% off. Hashed offsets
  left the errors correlated, at 0.20 where independent draws give 0.13. One random point per stratum is within that expectation.
- The first version limited the number of paths. Suffixes that reach no edge router could then have been enumerated without limit.

## Result

CPU seconds on an otherwise idle 32-core AMD EPYC VM with 8 threads: the median and range of three alternating runs of `coverage_bench` with the seed 7741, which was drawn after the last
change. No routes were cached. 0.6.0 read the same epochs in manifest format 1. The planner has 5 s per plan at every size, so the larger networks have simpler plans and are cheaper per path.

| Network | Paths | 0.6.0 | Now | Elapsed | Target | `expected_coverage`, before and now |
|---|--:|--:|--:|--:|--:|--:|
| Hierarchy, 1,000 | 3.4 million | 27 (26 to 36) | 3.4 (3.1 to 3.6) | 0.8 | 2 | 0.318, 0.419 |
| Mesh, 1,000 | 3.4 million | 79 (75 to 92) | 8.6 (7.8 to 9.4) | 1.4 | 2 | 0.320, 0.412 |
| Dense, 1,000 | 3.8 million | 28 (23 to 32) | 3.0 (2.5 to 3.1) | 0.7 | 2 | 0.357, 0.381 |
| Hierarchy, 2,000 | 14 million | | 6.0 (5.3 to 6.8) | 1.3 | 8 | |
| Mesh, 2,000 | 24 million | | 10.2 (9.8 to 10.3) | 1.9 | 8 | |
| Dense, 2,000 | 16 million | | 4.9 (4.8 to 6.8) | 1.2 | 8 | |
| Hierarchy, 4,000 | 61 million | | 19 (18 to 25) | 3.9 | 30 | |
| Mesh, 4,000 | 231 million | | 40 (39 to 60) | 6.3 | 30 | |

Epochs of real runs with the present controller took 1.7 to 3.2 s on a hierarchy, 2.0 s on a mesh and 8.0 s on a dense network, on the shared machine and with small audit lists.

At 2,000 routers, a first report without one manifest took 3.4 to 8.4 s. Its revision for that manifest took 2.3 to 2.7 s, which is mostly the analysis of all manifests, and the one for the
history 2.7 to 7.8 s. The 50 worst paths took at most 36 ms elapsed, also through one router. All paths through an edge router took 0.08 to 0.18 s, and those through the
largest router 0.3 to 1.2 s, for over 100 MB of output on a hierarchy. The web page's pair matrix took 0.14 to 0.42 s.

On the three real epochs above, none of 3 million pairs has a lower bound than in 0.6.0, apart from 2.3e-10 of rounding. The mean gain is 0 to 0.003, and the greatest 0.14.
In each, the worst path was routed for the whole epoch, so short-lived routes did not cause its low bound.

## The limit

An exact result reads two contexts per path. At an assumed 10 ns for each, from a cache of 2 MB that an egress's 7,000 contexts just fill, 3.4 million paths need 0.07 s.
Parsing the manifests takes 0.12 s, and computing the routes 0.2 to 0.4 s if none is cached, so the limit is about 0.5 CPU seconds. The hierarchy is at 4 to 7 times that.
Its paths cost 300 to 450 ns each. On meshes and dense networks, over half of the time joins tile lists, at about 100 ns per overlap. Only skipping
the times at which a path cannot have its minimum would remove that, and no cheap proof of those was found.

At the design target on 36 hosts, before revisions kept path results, the report still ended 2.2 to 3.2 s after the last manifest, beside a merge on the same cores. A report of the
incomplete epoch was probably under way by then. A third of a report's elapsed time is the audit join, which has one thread. Neither was changed.

## Grids

Classes remain for egress routers with exponentially many paths. Where every table overflows they are tighter than before, but still slow:

| Grid, all edge routers | CPU seconds, 0.6.0 and now | `expected_coverage` | Pairs that are lower by over 0.005 |
|---|--:|--:|--:|
| 12 by 12 | 61, 62 | 0.436, 0.465 | 0 of 20,736 |
| 20 by 20 | 156, 63 | 0.324, 0.382 | 49 of 160,000, by at most 0.028 |

The larger grid has 10,000 exact classes per egress instead of 32,768, which probably causes those 49. Not tried: enumerating the near pairs, at a tenth of the cost of a class.

## Queries

A query could wait for a short time, but its figures would then depend on the load. It therefore never waits above 128 routers, and always computes the report below.
An earlier report cannot stand in after a fence or a list of misdated records, which remove records. The pipeline starts a report 0.1 s after the last arrival instead of 0.5 s.

## A real epoch of the next target

The manifests of a cluster's epoch with 2,000 routers, 149 routing states and 15 million paths take 21.1 CPU seconds on a loaded machine, against 6 for the simulated epoch with 21 states. Of 5.1 s on 8 cores, the paths take 3.0,
the analysis of the manifests 1.3, the history 0.4, and the index and the measurements the rest. The first report has no history yet, and its paths take half as long.

| Change | CPU seconds, in two alternating runs |
|---|--:|
| Neighboring egress routers on one thread, for the cache | 22.4 and 21.3 against 21.6 and 20.9; not kept |
| A bitmap of a path's changed times instead of a sort or a scan of all times | 18.4 and 18.8 against 21.1 and 21.2 |

No function now has more than 9%, and a path takes 0.8 µs. Reaching 8 CPU seconds needs fewer paths per replica: all 24 compute the same report, so dividing the egress routers is the next step.
