# Shared paths, and a version that precedes its commit

## Problem

At the design target, a version was sent 0.84 s after its link event: 0.51 s to solve, 0.23 s for etcd and 0.1 s for a shard. At 2,000 routers, a cluster solved
after 3.3 s in the median and 9.8 s at worst. A pass visited each context once per target, and a link event waited for whatever search was running.

Unless stated, figures are single runs on a shared 32-core VM with a load of 20 to 240, so CPU times say more than wall times.

## One graph for all paths

We first meant to update passes incrementally, but one event changes most targets. What repeats is the part of the routes upstream of a link, which is equal for
most targets beyond it. A node is now a link with its set of upstream paths, and equal nodes are stored once in each of eight groups of neighboring targets.

| 1,000 routers | Visits of a pass, before | Steps now |
|---|--:|--:|
| hierarchy | 6.6 million | 0.23 million |
| mesh | 2.4 million | 0.20 million |
| rings | 2.0 million | 0.71 million |
| dense | 5.7 million | 3.8 million |

The gradient fell from 30% of `plan`'s CPU time to 3% on the hierarchy, and stays at 32% on the dense network, whose random links share little.
Routing the traffic matrix and building the graph still visit every target, because their input differs by target.
Collecting masks by router, without one result per group, was made for the hierarchy and took 2.6 times as long on the dense network. The step count now chooses between the two.

| Building the graph, 2,000 routers | Profile samples |
|---|--:|
| Each shared node verified against its arrivals | 1,384 |
| A 128-bit digest instead | 1,069 |
| A scan of the router's links instead of the 8 MB table of ports | 500 |

## The rest of a link event

The passes were the smaller part: about 125 of 172 ms were serial, mostly copying, measuring and freeing two million ranges that had not changed.
`IndexedRanges` keeps them with their masks and widths between requests, and only compares them.

| Design target's network, pattern plan; CPU ms | Before | With shared paths and kept ranges |
|---|--:|--:|
| A link event that keeps the ranges | 536 | 371 |
| One that removes an overlap | 1,678 | 804 |
| A request without an event, searches included | 306 | 131 |

The benchmark had hidden two costs, because it sent no load reports and began with a solved plan. With reports at 2,000 routers, nearly every request was a search. Its serial
preparation took 0.45 s of a limit of 0.125 s, so **the slice search did nothing at that size.** The preparation is now parallel and outside the limit, and a link event
preempts a search between any two steps, the conflict graph included. That graph still takes 1.6 CPU s per change of the routes, and is the next thing to remove.

## Sending during the commit

| Option | Verdict |
|---|---|
| Save on the shards during the commit, and send after both | It saves only the shorter wait, 0.1 s. |
| Reserve a block of numbers in etcd | A leader that is cut off from etcd could send a whole block that its successor does not know. |
| A leader may use the number after its own last committed one, and a successor skips that number (chosen) | At most one version is unknown, and no further write is needed. |

Routers join an unknown version like any other, and drop it at the next deactivation. Three things depend on knowing every version, so they wait for the commit: fences, key rotations and
withdrawals. A new leader also supersedes the unknown version before it rotates the key. A controller of 0.6.0 would not skip, so each newer one states in etcd that it does.

The simulation found one fault: a deposed leader took its successor's number at the routers as proof that its own version had been saved. It also exposed an error in the fence checker,
which compared the syncs of a batch and a fence, although a fence overtakes accepted batches in the write queue.

## `plan`

Filling the tables that trimming leaves below their budgets gained 0.4 points on the dense network, 0.1 to 0.2 on the full hierarchy and mesh, and nothing on the ample hierarchy.
The first column gave the solve 43 CPU seconds on two threads, about what 10 s give it on eight. That flatters mesh and rings, whose simplex stage is mostly serial.

| 1,000 routers, seed 1 | 43 CPU s | 600 s, two threads | 600 s, before |
|---|---|---|---|
| hierarchy, full | .333 / .634 | .336 / .638 | .336 / .639 |
| dense, full | .363 / .568 | .372 / .575 | .370 / .572 |
| mesh, full | .279 / .642 | .279 / .650 | .279 / .650 |
| rings, full | .265 / .580 | .266 / .597 | .266 / .598 |
| hierarchy, ample | .852 / .959 | .861 / .960 | .862 / .960 |
| dense, ample | .484 / .816 | .520 / .771 | .525 / .757 |
| mesh, ample | .575 / .923 | .574 / .925 | .574 / .925 |
| rings, ample | .409 / .783 | .409 / .782 | |

With eight threads, the dense ample network reaches .525 / .755 in 600 s. What remains is found by column generation over minutes: patterns that local search does not reach on long paths, and widths below a 256th. Faster passes do not close that.

## The worst path in epochs without events

`control_benchmark` on a hierarchy of 100 routers with every table full (740,000 flows, budgets of 6,000, skew 0.3, seed 5). `plan` gives 0.733, and misses 20.5%.

| Traffic | Worst steady path, epochs 3 to 6 | Missing |
|---|--:|--:|
| Constant rates | 0.64, 0.69, 0.69, 0.69 | 21.2%, then 20.6% |
| With bursts and drift | 0.60, 0.62, 0.64, 0.60 | 21.2% to 21.6% |

The target is 0.03 and one point. Tables this small have five times the relative noise of the design target's, which probably explains most of the first row. The second row already
spends its point of the total, so headroom cannot close it. A table that overflows would have to shed on its best paths first, which needs the plan's path weights at the router.
