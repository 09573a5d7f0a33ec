# Flood isolation

## Problem

A full table sheds all flows alike, and the controller spreads any load over all tables. With `bench/testbed/floods/run` (40 routers, budgets of 150,000, epochs of 20 s, 1 million flood flows per second), these percentages
of the flows outside the flood's prefix were missing in the flood's first and second epoch. Without a flood, none was.

| Flood | Network | Victim's egress | Busiest ingress | All three, with isolation | All flows, before and after, second epoch |
|---|--:|--:|--:|--:|--:|
| One ingress to an address | 18, 12 | 51, 94 | 35, 14 | 0.00 | 90.7, 90.9 |
| All ingresses to an address | 21, 56 | 49, 71 | 16, 53 | 0.00 | 72.2, 72.6 |
| All ingresses to a /24 | 18, 46 | 47, 72 | 14, 45 | 0.00 | 72.2, 72.6 |
| A scanner | 22, 22 | 48, 55 | 49, 45 | 0.00 | 90.0, 90.9 |
| All ingresses to an IPv6 /64 | 30, 70 | 47, 70 | 20, 64 | up to 0.07, later 0.00 | 72.3, 73.0 |

The second epoch is worse for a distributed flood because the controller has reacted. Not spreading the flood costs 0.2 to 0.9 points of all flows here, and 1 to 2 on a mesh with short budgets.
A new seed with budgets of 50,000 gave 0.00 in all cells after the detector's last change, and so did 10 million flows per second on 10 routers, and a flood of 38 epochs on 12.

On the mesh (8% missing without a flood), two runs without a flood differ by up to 2.5 points in an epoch, and by up to 7 at single ingresses, because their plans differ. It cannot show half a point.
At a rate of 4 budgets per epoch, as 10,000 flows per second are for Suvara, the means over several epochs were:

| | No flood, two runs | From one ingress | From all |
|---|--:|--:|--:|
| `--no-standby`, five epochs | 8.99, 9.15 | | 9.38, 9.08 |
| With standby, three epochs | 8.45, 7.60 | 7.64, 7.96 | 8.85 |

The last cell is probably the lost gain of standby: flood flows displace standby entries at every router. Keeping them out of standby would make a later grant claim flows that the table lacks.

## Detection

| Option | Result |
|---|---|
| Scan the table when it fills | No cost per packet, but a router that owns none of the flood's hashes would report it as load. Not built. |
| Counters for fixed prefix lengths | A /18 or a /56 needs more lengths, and a history for prefixes that were never heavy. Not built. |
| A weighted sample of new flows, recent and old | Chosen. It answers for any length and context. The live view's sketch decides when to sort it. |

The samples come from the changes of the sketch that already counts new flows, so a known flow's packet costs nothing. If every packet begins a flow, the detector has 5.6% of the packet path's instructions (callgrind,
`flood_benchmark 0`), or 24 per flow. `bench/router/packet_path` gave 27.3 to 31.2 million packets per second before, and 28.7 to 32.4 after, on an idle machine.

**My first tests for a suspect were wrong.** They accepted any prefix with at most 256 bytes per flow. All unit tests passed, because their real flows carry data at once. In the testbed a flow begins with a small packet, so every surge to an idle
prefix began like a flood, and so did rerouted acknowledgements. `flood_detection_benchmark` replays a scenario without processes. False prefixes per epoch, in three overloaded networks with 20 link changes and 8 surges:

| Rule | Hierarchy | Rings | Mesh |
|---|--:|--:|--:|
| Few bytes per flow | 1 to 11 | 2 to 18 | 0 to 5 |
| And one length among all packets, less an allowance for the prefix's real flows | 0 to 1 | 0 to 11 | 0 |
| And one length among the flows' first packets, without an allowance | 0 | 0 | 0 |

The allowance alone satisfied the test for a prefix at just over 8 times its history. I expect a real flash crowd to have one first length too, and its data to follow within a round trip; no capture has tested that.

The first IPv6 run lost 3% at one ingress. The spoofed sources all lie in 2001:db8::/32, and the likely cause is that this prefix had just enough samples where the victim's /64 had just too few. A candidate now competes with half of the evidence.

### An independent test

Each change has a unit test that fails without the changes. Bugs [1180](bugs/1180-real-flows-like-a-flood.md) to [1184](bugs/1184-reroute-taken-for-a-flood.md) have what remains.

| Case | Before | Change | After |
|---|---|---|---|
| A flood of 50 budgets from the router's start | 21% of the other flows in every epoch | A history above 32 budgets and half of all flows counts as 0 | 44%, then 100% |
| A pulse of 10 budgets with four lengths in each epoch | Not found from the fourth pulse on: 25% | Listing a flood removes it from the history | Always found: 80% |
| 30 targets of one budget each | 14 listed | The least rate rises only beyond 16 prefixes | 25 listed |
| 8 networks with 1 or 1.5 packets per flow, surges and reroutes | False prefixes in all, up to 21 in an epoch | Single packets of many lengths count only if the usual flows have two | None |

The first change departs from the rule that a busy server is no flood, for one with 80,000 tiny flows per second at Suvara's budget. Without a history nothing tells the two apart, and no path could record it.
New seeds after the last change gave false prefixes in 2 of 28 networks, the same ones as before the changes.

## Shedding

One threshold for all floods would let a large flood hide a small one, so each prefix has its own, in the table's file. A heap per prefix would need memory for the worst case of each. A scan of one byte per slot frees at least 1/32 of a
prefix's records, and is 15% of the instructions at 50,000 flows per second.

A random share of a flood holds almost none of the victim's real flows. Percent of them that have a record, in a table that the usual flows overfill:

| Flood, in budgets per epoch | Real flows | Without isolation | A reserve that discounts tiny packets | And prefers other lengths than the flood's |
|--:|---|--:|--:|--:|
| 1.5 | With data | 42 | 64 | 66 |
| 30 | With data | 12 | 65 | 66 |
| 1.5 | One packet of 80 bytes | 36 | 4 | 63 |
| 30 | One packet of 80 bytes | 3 | 1 | 65 |

A real flow that looks exactly like the flood stays worse off than before. Nothing tells it apart, and its slots would come from the other flows.

**A bug that the mesh showed.** Flood records in an optional claim were counted as optional and then evicted without that count, so a load report's `record_count` wrapped around to 4 billion.

## Reports

The paths are evaluated a second time, from manifests without the flood prefixes, only in an epoch that has one. The audit sample has fingerprints and no addresses, so there is no measured coverage without floods.

## A surge that no prefix describes

In `distributed-surge`, uninvolved pairs still lose 27.8% and the surged egress 28.6%. All of it is shedding, evenly, at 107 routers. The tables hold 460,000 of 638,000 flows, and no assignment can hold more than 494,000. Keeping all 119,000 uninvolved
flows leaves the surge its present 72% only with a perfect assignment; the offline plan reaches 67% of all flows. Shedding by context should not help, because the ingresses' uplinks carry both kinds. So every slot for those pairs would lower
the surged paths, and nothing was changed.
