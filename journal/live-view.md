# The live view

## Problem

A flood became visible in `query` after 55 s, and FastNetMon alerted after 1.4 s on one port. The target is 2 s in the median and 5 s at worst, at 1,000 routers with a
collector down, and also for an attack that is small at every router. All figures below are from one 32-core machine with a load of 60 to 180, so CPU times are
about 1.6 times those of an idle one.

## Who gets the reports

| Option | Result |
|---|---|
| Every router to every collector | 2,000 × 24 × 4 messages/s and 520 MB/s, also while nobody looks. Not built. |
| Routers to their shard, which forwards sums | A second hop, and a failover protocol. Not built. |
| A collector subscribes while it has clients | Chosen. Routers keep 6 s of reports and resend them, so a failover or a first request costs one round trip. A collector of 0.6.0 never subscribes. |

The event loop only stores a report's bytes. A request parses them on its own thread.

The first version also asked silent routers to resend. To an overloaded collector all routers seem silent, so that would have added up to 140 MB to its backlog. It was removed on review.

## Windows

Windows have 0.25 s and follow packet timestamps. By processing time, a backlog would look like a burst, and a lower bound would be too high. Making them boundaries of the recorder
would have changed when live capture gives up on a departure, so up to four windows are open at once instead.

An answer waits for the routers that reported the previous window, for at most one more window. A router that is later counts with its newest reports: otherwise the router that a flood overloads would be the one that is never seen.

## An attack that is light everywhere

A list of each router's heaviest addresses never has it. A priority sample gives an estimate, but at 2,000 busy routers one sampled packet stands for thousands, which is too noisy for an alert.
So the estimate only nominates an address. The collector then pins it in every router's sketch, and thresholds apply to exact lower bounds.
Nominations come from requests, because the 128 heaviest addresses of a large network are ordinary servers, and only the request knows the prefixes and rates that matter.

With 5 of 10,000 packets at each of 200 routers, the first window shows no row and nominates the victim alone, and the second is exact. In the testbed, a flood of 0.24% of the
traffic read 2,943 packets/s where 2,937 were sent to the reporting routers.

## New flows

A Bloom filter would give true lower bounds, but 10 million flows/s fill any bounded one, and clearing it early makes old flows new. The sampler's HyperLogLog already yields an unbiased
weight per packet at no cost. That weight reaches thousands in a long flood, so a single sample could fire a rule. The collector therefore subtracts three standard deviations.

## The packet path

`bench/router/packet_path/run entering` is the worst case: every packet enters, and addresses are random per flow. Without entering packets the rate was 19 to 22 million packets per CPU second, as in 0.6.0.

| Step | Million packets per CPU second | Added ns |
|---|--:|--:|
| Space-Saving for every packet | 8.0 to 8.3, beside 18.4 | 68 |
| Lookups in batches, and admission from a sample of 1 in up to 16 once the sketch overflows | 11.1, beside 19.3 | 38 |
| One multiplication in the hash instead of two | 11.6, beside 19.0 | 34. Dropped: under 5 of 200 seeds, 32 to 58 of 1,024 consecutive addresses shared one of 256 buckets. |

I had guessed 8 ns. The rest is instruction count, spread evenly over the hash, the tag comparison in SSE2 and the update. AVX2 would shorten the second; it was not tried.
Sampled admission makes the error bound probabilistic, but not the lower bounds. On a live router with two forwarding cores, the process took 342 and 373 ns per packet against 299 and 358 ns in 0.6.0.

Four Misra-Gries slots for ingress ports left most packets without a port at the testbed's routers with eight ports, so there are eight.

## The collector

`bench/collector/top/run`: one second of 2,000 routers with 40,000 packets/s each.

| Version | CPU ms per answer for `watch` | For `top` |
|---|--:|--:|
| Parse everything, and add all entries to one hash table | 124 | 234 |
| Parse counts and details on demand, and filter by sums in a small array | 65 to 76 | 157 to 175 |

In the testbed with 1,000 routers, the collector that serves `watch` takes a third of a core more than its peer, of which about half is this summary. A sliding second reads each report four times.
Caching a window's sums would save that for about 10 MB per window. A smaller sample in large networks would too, but would find a spread attack later. Neither was built.

## From the first packet to the alert

`bench/client/alert_latency/run`, with 1,000 routers, 12 million flows per epoch and floods of 100,000 packets/s against a threshold of 50,000. Half a second of each figure is the time
that the mean over one second needs to reach the threshold.

| Run | Floods | Median at one router, at all routers | Worst |
|---|--:|--:|--:|
| Seed 1, before the two optimizations, collector 0 killed, load 90 to 180 | 9 | 0.97 s, 1.17 s | 3.26 s |
| Seed 2, collector 0 killed, across an epoch's end | 19 | 0.68 s, 0.77 s | 1.35 s |
| Seed 4, floods of 20,000 against 15,000 (least possible: 0.75 s), load 180. The serving collector is paused 0.1 s before the worst flood. | 9 | 0.98 s, 1.16 s | 1.47 s |

A run with 40 million flows and a threshold of 15,000 for floods of 20,000 gave 1.06 to 1.63 s for its first five floods. Then the replay itself fell 4.7 s behind, at a load of 144, and the other four have no valid time.

`bench/client/alert_race/run`, with 20 floods of 30,000 packets/s on one live port, and FastNetMon 1.2.4 on AF_PACKET beside the router:

| Threshold | FastNetMon's averaging | flowstitch | FastNetMon |
|--:|---|--:|--:|
| 5,000 | 5 s, its default | 0.31 s (0.21 to 0.44) | 1.36 s (0.96 to 1.91) |
| 5,000 | 1 s | 0.31 s (0.19 to 0.42) | 0.73 s (0.38 to 1.27) |
| 20,000 | 1 s | 0.82 s (0.71 to 1.19) | 1.89 s (1.14 to 2.23) |

The least possible for a mean over one second is 0.17 s and 0.67 s. The rest is half a window.

## The simulation

The profile `live-view` found that a router reported the window of its start as complete; 400 seeds pass since. It also showed that a late router's period can be 20 s old for a moment,
while a resumed collector reads its backlog. A limit on that age was not built: it would hide every attack at a router whose clock is further behind.
