# Bounds that need no routes

## Problem

Release 0.3.0 claimed coverage for the feed's shortest paths, and 0 for the network as soon as a manifest showed
any other context. That was wrong in one direction for policy routes built from ordinary contexts (a pair had
coverage 1 and lacked 21 of 57 flows), and useless in the other: with five link events per epoch, `min_coverage` was 0
in 14 of 18 epochs.

## The algorithm

The design proposed one reachability pass with a bit per hash slice. That omits two things. Ownership changes within
the epoch, at a different time on each router, and an overflowing table gives a weight between 0 and 1.

| Option | Result |
|---|---|
| Bits for the hashes that a context owns throughout the epoch | Not built. A range that moves in mid-epoch may have no such owner, so it would count as lost. |
| A pass for each interval between two receipts or releases | Not built. 400 routers and 11 versions give about 9,000 intervals, times 50,000 contexts, times the distinct retained shares. |
| One pass that propagates step functions of hash and time, taking the maximum along a walk and the minimum over walks | Built. It is exact, and a level plan's functions have few steps. |

Each function of time is stored once and named by an integer, and the results of minimum and maximum are cached by
those names. A reference that searches for a walk at every slice, microsecond and weight agrees on 500 random epochs.

I expected the pass to be negligible, and on level plans it is. On the development machine flat-mesh took 840 ms. On
the benchmark machine the time-limited planner produced much worse plans for the same network, and the pass took up to 8.7 s.
It now runs for eight parts of the hash space in parallel (4173e5c). The table gives the elapsed time of a whole report, from
`bench/collector/coverage/run` on 8 cores of an AMD EPYC VM, in three alternating runs.

| Input | One pass | Eight parts | CPU time of the bound alone, before and after |
|---|--:|--:|--:|
| four-plane | 238–316 ms | 222–251 ms | 68–118 ms, 111–137 ms |
| 1,000 routers | 590–634 ms | 598–699 ms | 78–118 ms, 186–238 ms |
| flat-mesh | 3.7–8.4 s | 0.71–1.57 s | 3.8–8.7 s, 1.3–5.3 s |

Level plans pay for building the graph eight times and gain nothing. The flat-mesh plans differ in every run, so
that row shows only the order of magnitude.

An exact bound for each pair needs a pass per ingress, which is 400 times the work. The report uses three passes and
intersects the walks from the ingress with those to the egress. With one thread that took 117–226 ms on level plans and
3.5–10.3 s on flat-mesh, so it runs only on request, and in eight parts too.

## How tight it is

In the benchmark every 20th router overflows. The bound for all walks is 0.8048 on four-plane, where the worst listed
path has 0.8061. On cogent-rings, which gets a pattern plan, the two are 0.06–0.08 and 0.57–0.58.

In four testbed runs with 24 routers, realistic forwarding, ample budgets and five link events per 4 s epoch,
`min_coverage` was 1 in all 100 epochs, 50 of them with the feed killed.

## Loss on links

The counters at both ends of a link can differ by the packets of two guard intervals without any loss. That is 0.7% of
a 60 s epoch, so they miss a link that is dead for 100 ms. The audit sample is far more sensitive to the loss that matters: one sampled flow
that leaves a router and never reaches the next proves it. Reports use both tests.

The margin at the epoch's start was wider than necessary, because a delay cannot move a packet into the previous epoch. It is now
two clock errors, and the tolerance 0.42%. The path delay at the end remains, since those packets may still be on the wire.

Comparing the packet counts of each sampled flow would need no tolerance. It was not built: it would lower the bound for a lost
packet of a flow that is recorded anyway, and find no lost flow that the second test misses.

## Routers of earlier releases

They do not see discards. The first rule gave their epochs the bound 0 only if the feed showed a link event, and 5 of 110 epochs
of an upgrade still overstated coverage. Now every such epoch has the bound 0 for unlisted paths. Its `min_listed_coverage` and
its saved bills do not change.

## Paths during convergence

`check_run.py` requires every true path to be listed that is a shortest path in any routing state of the scenario. From the
ground truth of the 30 random fault scenarios, seeds 6, 13, 14 and 27 have such paths outside their epoch's states: 19 paths with
1 to 14 flows each. Every one mixes the old and new routes of a link event, and happens to be a shortest path in another epoch.
For three of them that epoch is in the future, so a longer history would not list them.

Listing all mixed paths would. It was not built, because `unlisted_path_coverage` exists for exactly these paths, and they would
dominate the listed figures of a pattern plan although they carry traffic for milliseconds.

## Finality

`is_final` required a complete routing history, so many reports never became final. Two siblings had the same effect: a
router that loses its disk never sends its manifest, and an epoch before the deployment never gets a report. Finality now
concerns records only, and a report stops waiting after 10 epochs. Taking a router's later manifest as proof that an earlier
one is lost was rejected, because a spool uploads several epochs at once and the flag could then go back to false.

## The packets that a failing link loses

On FRR, 7 of 50 epochs had a `link_loss` gap of 1 to 24 packets. The presumed cause was that the kernel keeps a link's routes
for a moment after it stops the link's queue, and drops packets there after the egress filter has seen them. The capture
program now follows such drops at the `kfree_skb` tracepoint and reports them as discards.

Afterwards, 25 copies of `bench/router/link_events/run --epochs 2` ran at once on a 32-core VM, 12 of them with the feed stopped.
All 25 first epochs had `min_coverage` 1, with no flow missing or overcounted. The worst customer lost 1.05% of its bytes in one
epoch, and at most 1% in the others. No copy printed its second epoch, because that report was not both final and measured within 60 s.
The cause is unknown, and the benchmark now also prints a report whose bytes are unknown.
One later copy on two cores printed all six of its epochs, each with `min_coverage` 1 and a worst customer loss of at most 0.31%.
