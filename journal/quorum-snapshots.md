# Snapshots, failover and admission between distant sites

## Problem

At 80 ms, an absent address took 8.4 s over 15 days and a frequent one 769 s: a comparison took a round trip per 512 epochs and was
repeated for each matching epoch. A mapping was trusted after one check, so a flipped bit billed 139 MB for 5 MB.

## Options

Rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Comparison | One digest per older range of 512 epochs, which 0.4.0 peers ignore | All 21,600 digests: 260 KB, several round trips in slow start |
| Sharing the snapshot | A scope that `run_tasks` threads inherit | A parameter through every service: more explicit, but changes every signature |
| Flipped bits | Verified copies of all objects but batches | Verifying the mapping at each read: cached readers keep the corrupt mapping after the repair |
| Paused replica | Probe and fail over | Sending each slow request twice doubles every heavy scan |
| Small aggregations | Try a small table, then wait and scan again | Waiting in mid-scan can deadlock two shards |
| Cost | Lowest priority after 0.1 s of CPU time | Slots per batch, which a slow client would hold |

## Measurements

One run on two shared cores, with a development build and three network namespaces 80 ms apart (TUN devices, MTU 65,000).
The data is far smaller than the targets', 0.4.0 was not run beside it, and no change was timed by itself.
The build had up to eight connections per peer for copies.

| Case | Data | Median | Maximum |
|---|---|---|---|
| Coverage | 700 epochs of 16 flows | 0.11 s | 0.11 s |
| Absent address | The same | 0.33 s | 0.36 s |
| Address in every fifth epoch | The same | 0.33 s | 0.48 s cold; 4.1 s for the first request after the start |
| One address in one epoch | 8 routers, two shards | 0.23 s | 0.30 s |
| With another shard's replica paused | The same | 0.86 s | 0.98 s |
| With the client's collector paused | The same | 1.76 s | 1.77 s |
| Beside 24 heavy queries | The same | 0.63 s | 1.86 s |
| Longest gap between saved batches, beside scans | The same | | 0.145 s; 0.103 s idle |
| Refill of 106 MB, including the start | The same | 39 MB/s | 43 MB/s |

The paused collector, the search beside heavy queries and the refill miss their targets of 1.5 s, twice the idle time and 250 MB/s.
The refill was too short to show a sustained rate. Its suspected limit is Linux's 4 MiB send buffer per connection.

### Full-size epochs

`bench/collector/distant_sites/run full-epochs --epochs 6 --idle-seconds 40`: 12 million flows per epoch, two shards, stores on tmpfs. One run of a
development build, on 12 cores of a machine whose other load was about twice its 32 cores.

| Case | Median | Maximum | Target |
|---|--:|--:|--:|
| One address in one epoch | 0.22 s | 0.31 s | 0.3 s |
| With another shard's replica paused | 0.87 s | 0.99 s | 1.5 s |
| With the client's collector paused | 1.78 s | 2.29 s | 1.5 s |
| Beside 24 heavy queries | 0.23 s | 0.98 s | 0.44 s |
| Longest gap between saved batches, beside scans | | 0.11 s | 0.2 s |
| Refill of 844 MB, including the start; three runs | 155 MB/s | 164 MB/s; at least 126 | 250 MB/s |

What the relay carries was not measured. An alternating comparison of release builds with 0.4.0 gave nothing: the harness uploads its
last epoch one router at a time, and all six runs reached their 170 s timeout during that upload.

### A memory limit of 600 MiB

Three replicas, each in its own control group, took three epochs of 12 million flows, merged and indexed them, and answered 12 concurrent large
aggregations. None was killed, and anonymous memory peaked at 342 MiB. The last query ended after 372 s, on a saturated machine. This was one run of
commit 49ddd5d (`bench/collector/memory_limit/run`) before its change of the index size.

### Second attempts at the missed targets

`bench/collector/distant_sites/run --epochs 8`, once for each column, with development builds on 12 cores of an overloaded machine.
A pause now begins at a random time in the request. Cells are the median and the maximum.

| Case | First probe after 150 ms | Also a timeout of 250 ms plus a handshake, a 1 s comparison interval and 16 connections |
|---|--:|--:|
| One address in one epoch | 0.22, 0.29 s | 0.29, 0.30 s |
| With the client's collector paused | 1.40, 2.03 s | 1.07, 1.19 s |
| With another shard's replica paused | 0.61, 1.39 s | 0.81, 1.05 s |
| Beside 24 heavy queries | 0.45, 0.72 s | 0.33, 1.09 s |
| Refill of 1,092 MB, three times | 160, 162, 186 MB/s | 134, 156, 175 MB/s |
| Plain TCP through the relay | 386 MB/s | 232 MB/s |

- After a pause, a collector kept asking a distant replica for ten seconds, so each search took 0.61 s. That spoils the first column's
  rows for another shard and for heavy queries. It now looks for a nearer one each second.
- Idle searches take either 0.22 or 0.29 s, in both builds. The cause was not found.
- Sixteen connections per peer (3a970ce) gained nothing here. Between [separate hosts](multiple-machines.md) they gave 121 to 188 MB/s from
  development builds, against 132 to 199 from release builds with eight. They were removed. A refill needs about 1.5 s to reach its rate.
- The slowest search beside heavy queries is the one that starts with them. Commit 693edcd started aggregations at a lower priority. On separate hosts, the
  median went from 0.64 to 0.67 s and the maximum from 4.8 to 2.9 s, in one run of 15 searches each. That is still nine times the idle time, so it was removed.
  Not tried: admitting scans by core count, and a profile of the locks that threads of the lowest priority hold.
