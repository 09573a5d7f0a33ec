# One routing implementation

## Problem

The planner and the testbed ran Dijkstra's algorithm for every target after each link event. The collector had a second implementation with
distance tables, whose users tested `distance[a] + weight == distance[b]`. That test is wrong with an overload bit or areas.

## Design

The interface gives next hops and a topological order, and no distances.

- **Sharing whole targets gains little.** One link event changes 58% to 93% of the targets, mostly at a few routers each. Next hops are
  therefore stored in blocks of 64 routers, which states share.
- **Distances are not stored.** They would take 128 MB per state at 4,000 routers, and change far more often than next hops. An update sums
  them along the old routes for the routers that it visits.
- **The order is a function of the next hops.** Keeping the old order where it is still valid would be cheaper, but sums of floating-point
  numbers would then depend on which states a process had seen.
- **Routes are computed on first use,** because a query's ingress routers need one target per context.

`build/routing_benchmark`, one core, one run each at a load average of about 30:

| Routers | Family | All routes | Memory | One link event | Its memory |
|--:|---|--:|--:|--:|--:|
| 4,000 | hierarchy | 2,080 ms | 171 MB | 72 ms | 7.5 MB |
| 4,000 | mesh | 2,518 ms | 92 MB | 47 ms | 5.3 MB |
| 4,000 | rings | 2,108 ms | 85 MB | 73 ms | 8.2 MB |
| 4,000 | dense | 3,049 ms | 128 MB | 71 ms | 6.0 MB |
| 2,000 | hierarchy | 460 ms | 42 MB | 26 ms | 2.7 MB |
| 2,000 | hierarchy, with an area per site | 145 ms | 44 MB | 91 ms | 5.3 MB |

## Areas

With areas, a target needs one search in its own area, one in the backbone, and one in each other area. The last kind depends only on
the differences between the border routers' distances, so most targets share it. That makes all routes three times as fast as without areas.

Recomputing every target cost 156 ms per event, mostly to assemble blocks that turned out equal. An event outside the backbone now
updates only the routers of its area, which gives 91 ms (two alternating runs each, within 2 ms). An event in the backbone still recomputes every
target, and so does a change of an overload bit without areas.

IS-IS routers are in both levels by default. If all links have the same areas and weights, the areas are dropped, and updates stay incremental.

## The proof of release 0.3.0

Merge must keep the rows that 0.3.0 derived from routes. `RouteIndex`, a set of egresses for each link, answers the same questions from next
hops. The two tests that compare it with an enumeration of all paths and walks kept their expectations.
