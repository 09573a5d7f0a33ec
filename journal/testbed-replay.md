# Replaying 1.6 million packets per second to 400 processes

## Problem

A 400-router scenario has 1.6 million packets/s over five hops each. The generator shares two cores
with the routers and collectors.

## Design

Each router could derive its own packets, but it would have to route every flow in the network to
find them: 400 times the work. Sockets or pipes cost two kernel copies per hop. So one generator
routes each packet once and copies about 60 bytes into a shared-memory ring per router. Neither
alternative was built.

- Rings are `memfd` files. `/dev/shm` is 64 MiB in a default container, a file on disk would be
  written back, and both would survive a crash.
- Each generator thread has its own lane in each ring, so threads share nothing.
- A thread that waits for a full lane first publishes its watermark to all rings. Otherwise two
  threads can each wait for a router that cannot close its epoch without the other's lane.
- A common clock shift would have saved about 20 s of a seven-minute run. It was left out, so every
  time in the output is a real Unix time.

## Cost

The estimate was 150 ns per packet. The first version took about 650 ns on a 32-core VM, so one
thread ran at 100%, lagged by up to 17 s, and caused table overflows by delaying load reports. The
estimate assumed that the 2 MB of demand and routing tables stay in the cache. The ring writes, at
500 MB/s, evict them, and `perf annotate` put most of the time on dependent loads from those tables
and on one store-forwarding stall behind the ring stores.

| Change | Measured by | Before | After |
|---|---|--:|--:|
| Stages over batches of 256 packets; headers built in their buffer | CPU seconds of the whole testbed process for 48 million packets, side by side on the VM | 45.2 | 33.9 |
| Alias method for pairs; route lookups in a loop of their own | `bench/testbed/replay/run`, million packets per CPU second | 1.77 | 2.07 |
| Routes as one 16-bit set number per router and target | the same | 2.07 | 2.66 |

The last two rows are single runs on a heavily loaded two-core machine.

Two parts of the first change did nothing. A prefetch pass over the demand table left the same
misses in the loop after it. A branch-free loop that looked up the next hop and compacted the list
of active packets still took its misses one at a time, presumably because each store address
depended on the preceding load. The second change replaced both.

## A burst at every epoch's end

Flows start at uniform times, and at first their sizes were independent of their start. A large flow
that started late squeezed all its packets into the rest of the epoch, so the rate grew like
`-ln(1 - t)`: over three times the mean in the last 1%, just when report delays are measured. A new
flow's size is now weighted by the time that it has left, with a mean weight of 1.

## A two-level timing wheel

With 400 routers on the same two cores, appending to one of 29,000 buckets missed the cache, and `advance_flow` took
8.5 CPU seconds per epoch. Two levels cut that to 3.5. `bench/testbed/replay/run` has the cache to itself and shows no gain:
4.3 to 5.0 million packets per CPU second before, and 4.6 to 5.5 after.

## A worker with one router

Every worker generated all traffic, 22 million packets/s at the design target. A worker now tests each flow once, when it starts,
against the union of all routes of the run, and skips it if it cannot pass a local router.

`flowstitch generate --routers 1000 --flows 55000000 --seed 1 --epoch-seconds 20 --epochs 1 --budget 150000 --link-changes 5`
gives that rate, and `build/replay_bench SCENARIO --busiest` replays its busiest router, which receives 2.37 million packets/s.
These are single runs of a clang `-O1` build on two shared cores.

| Change | Cores |
|---|--:|
| The flow filter | 1.06 and 1.12 |
| Also the fast path for pairs that no link change affects, and fewer start times; under a load of 8 | 1.03 |

So the busiest router does not yet fit one core. The filter and the draw of each flow's pair take a quarter of the time. Not tried:
ending a path at its last local router, and numbering flows by pair so that a worker need not visit the others.

The sampled oracle chose flows by a hash of their id, so it had to read every record. It now samples a range of client ports,
which the collectors can select, and takes each router's record count from a grouped query.
