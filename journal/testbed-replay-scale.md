# A replay whose cost follows one worker's routers

## Problem

The design target has 1,000 routers, 165 million flows per epoch and 143 routing states. Release
0.6.0 kept a table of all next hops for each state, and its flow filter compared them all.
`replay_bench --busiest` had not finished one epoch of it after 150 s. A worker also drew the pair
of every flow in the network, which is a cache miss in a 10 MB table, and tested it against the
union of all routes of the run.

Scenario files must keep their traffic. Three digests of all arrivals and true flows were taken from
0.6.0 first (`digest_test.cc`). Dumps of two generated 40-router runs by both releases are equal too.

All figures are single runs on a 32-core VM with a load of 20 to 100, where equal runs differ by up
to 30%. They are CPU time of one generator thread, without router processes.

## Routes

Sharing a target's routes between states was the plan, and does not work: in a hierarchy, the failure
of one edge link changes one router's next hops towards nearly every target. `RouteTable` instead
gives each pair of a router and a target a history of next hops, and stores equal histories once.
The edge routers of a site mostly have the same ones. The table is 4 bytes per pair for any number of
states, where 0.6.0 needed 286 MB, and would need 2.5 GB at 2,000 routers.

- The incremental `Routing` supplies the changed routers of each target.
- The longest path, which decides the TTL, is recomputed only for a target where a changed router's
  length changes.
- A waypoint must be off its pair's routes in all states. One search of their union accepts most
  candidates, and a bisection of the states decides the rest.
- The replay's batched lookup used to require that no router converges anywhere, or that the pair
  never changes. It now requires only that the looked-up history is constant.

The ground truth takes 2.7 s at the design target and 15 s with 2,000 routers and 170 link changes.

## Flows

**Numbering flows by pair** would let a worker skip other pairs entirely, but gives other traffic, so
old files would need a second mechanism. There is a way to keep the traffic: a pair is an interval of
`id * golden ratio mod 1`, and the three-gap theorem steps from one of its ids to the next. That needs
a timer per interval, up to 1.6 million of them, and no longer works once demands vary over time. It
was not built. A scan of all ids against a bitmap of the pair table was built instead. It leaves a
cost that does not follow the worker's packets:

| Worker with the median router | Cores |
|---|--:|
| Design target, traffic of 0.6.0 | 0.011 |
| The same with varying demands and a flood of 10 million flows/s from all ingresses | 0.083 |
| 2,000 routers, 600 million flows, varying demands | 0.072 |

A flow that passes the bitmap is tested once per epoch against the routes of its own packets' time.
The busiest router's worker then generates 1.007 to 1.02 times the packets that arrive.

The oracle's sample is a range of client ports. The port is a permutation of the id that cannot be
inverted for a range without changing all keys, so that is a scan too, without a memory access. All
five epochs take 4 s, including the paths of 400,000 sampled flows.

## What each change gained

Cores for the first epoch, and in brackets the CPU seconds of the replay's startup, which its threads share.

| Change | Hierarchy, busiest | One of 24 | Mesh, busiest | Rings, busiest | Rings, one of 24 |
|---|--:|--:|--:|--:|--:|
| Histories, the bitmap, the test per epoch | 0.55 (8.1) | 1.12 (12) | | | |
| Tables by router instead of by target, huge pages, prefetches | 0.48 (6.3) | | | | |
| The same code with the traffic of [realistic-traffic.md](realistic-traffic.md) | 0.44 (5.9) | | 0.88 (5.8) | 0.93 (11) | (39) |
| Tables per epoch of whether a packet must, can or cannot still pass a local router | 0.46 (5.0) | 0.88 (8.0) | 0.70 (3.0) | 0.55 (4.2) | 3.6 (11) |

The last change ends both the filter's search and a packet's path early. It does nothing for the
busiest router of a hierarchy, whose paths are short and depend on the ECMP hash. On the mesh, one of
24 workers takes 1.6 cores. On the dense family it took 0.9 before that change, and the busiest router 0.2.

All five epochs cost more than the first, because the tests of long-lived flows are then not part of
the startup: 0.63 cores for the busiest router, and 1.15 for one of 24 workers.

## What stands in the way

- **With 2,000 routers and 600 million flows, the busiest router does not fit one core.** It receives
  1.74 million packets/s, and its worker takes 2.1 cores and 43 CPU seconds to start. The profile at
  the design target is flat but for the filter's search, with 24%, two thirds of which are cache
  misses. ECMP over four planes makes a core router test several flows for each that it keeps.
  Not tried: searching a batch of flows hop by hop, and keeping a flow's key and path between its packets.
- A flood of 10 million flows/s takes 3.3 cores at its target's worker.
- On rings, nearly every packet passes one of a worker's 42 routers, over a long path.
