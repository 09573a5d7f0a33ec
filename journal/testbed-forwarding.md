# A testbed that forwards like a network

## Problem

The promises held in the testbed and broke on Linux routers. The testbed changed all routes at one
instant, had no link delay and no TTL, and sent every packet to its egress on a shortest path. It also
drew a new delay for every assignment message, so a controller that repeated a message 25 times per
second always got the least delay.

## Design

The oracle keeps no table of flows, so a packet's path must stay a pure function of the scenario.
`Forwarding::trace_packet` is that function, and both the replay and the oracle call it. It also
returns how long its answer stays valid, so the oracle traces a flow once per change on its path and
not once per packet. The replay keeps its batched route lookup for ordinary flows between link
events. A test compares the rings' content, and the oracle's paths, with a trace of every packet.

**Order in the rings.** Link delays put a router's packets out of time order. Sorting every hop in
the generator would copy each hop twice, and was not built. The rings stay in ingress order, and the
reader sets aside the few packets that arrive after its limit (979c1df). That was wrong for loops: a
looping packet passes one router dozens of times, and the largest router process on rings-realistic
reached 62.6 MiB. The generator now queues the later hops of long paths by arrival time (8e8554c).
The next run had 37.8 MiB, although with a release build and other router code.

**Link delays.** No path without a loop may exceed the path delay, and the longest such path is hard
to compute. The heaviest links of a maximum spanning tree bound it. The price is that an ordinary path
takes a small part of the bound. The seeded simulation covers the other extreme: each hop there takes
half of the remaining path delay.

**No route at the ingress.** Such packets were not sent before. They now enter and are discarded,
as on a real router, so a flow's counters no longer depend on the routes.

`bench/testbed/replay/run` on a busy 32-core VM, in million packets per CPU second: 3.44, 3.49 and 3.92
with `--ideal`, and 3.17, 3.43 and 3.47 with delays, detours, discards and re-entry. That scenario has
no link events. Twelve million flows per epoch need 1.6 million packets per second.

## Before and after the fixes

One run each, without demands, on a 32-core VM that other work overloaded. "Before" is the change of
979c1df without any fix, in a partly unoptimized build. "After" is a release build of 4173e5c.
44bb599 has the fixes with the former control loop, and 667b807 the final control loop.

| Scenario | | Worst epoch's flows missing | Bytes missing | Given up by merge | `min_coverage` is 1 | Replay lag |
|---|---|--:|--:|--:|--:|--:|
| small-realistic | before | 1.63% | 3.06% | 1.90% | 0 of 6 | 0 |
| | at 44bb599 | 0.08% | 0.20% | 0.20% | 5 of 6 | 0 |
| | at 667b807 | 1.28% | 0.16% | 0.15% | 5 of 6 | 0 |
| suvara-realistic | before | 1.81% | 2.04% | 0.46% | 0 of 6 | 7.7 s |
| | after | 0.70% | 0.13% | 0.12% | 4 of 6 | 3.4 s |
| | at 667b807 | 0.58% | 0.07% | 0.07% | 4 of 6 | 0.8 s |
| rings-realistic | before | 13.3% | 10.3% | 0.53% | 0 of 6 | 14.5 s |
| | after | 2.79% | 1.32% | 0.96% | 0 of 6 | 6.5 s |

Before, every epoch of all three had paths that no report covered, and rings-realistic also had
counters above the truth, such as an excess of 5 packets and 5,738 bytes. Afterwards there was no
violation. The guess that re-entry would double counters on the hierarchies was wrong. Probably
the traffic off the routes made every history incomplete, so that merge used no proof by routes. The
oracle's unit tests inject each fault separately.

At 44bb599, all 30 random fault scenarios passed the oracle, and the true flow coverage was in the
measured interval in 179 of 180 epochs. `bench/testbed/churn/run --epochs 50` gave a `min_coverage`
of 1 in 50 of 50 epochs, both with the feed and without it. The simulation passed 400 basic seeds and
60 each with storage faults and clock steps.

At 667b807, 30 further fault scenarios passed, with 180 of 180 epochs in the interval, and
`min_coverage` was 1 in 80 of 80 epochs with and without the feed. Apart from the re-entering share,
`byte_coverage` was 0.7 points below the truth in the median of those 4 s epochs, and 3.15 at worst.
The guard interval is 0.75% of such an epoch. On suvara-realistic it was 0.09 to 0.31 points below.

## Paths that are shortest at another time

The independent checker requires a report to list every true path that is a shortest path under any
link state of the run, even a future one. No report can do that, so waypoints are drawn off all of a
pair's shortest paths. That also makes every detour a real one.

Convergence still produces such paths, and the checker rejected 4 of the 30 fault scenarios for one
to three paths in an epoch. Three of the four were examined. Each path there was a mixture of old and
new routes that happens to be a shortest path in another epoch. The reports cover them with
`unlisted_path_coverage`, and the oracle requires only the epoch's own shortest paths to be listed.

## A capture that lost packets

The first generated capture gave each packet a random encapsulation, and 179 of its 207 packets came
back. The records held all 207. Packets with and without an MPLS label have different TTLs, so merge
could not prove them distinct. A flow whose TTL alternates is undercounted by design. The capture now
has one encapsulation per flow.
