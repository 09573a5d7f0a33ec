# What grew in the soak

## Problem

No run of `tools/run_soak.py` had passed ([audit](audit.md#soak)). The runs below had six cores of a shared
32-core VM, and their directories on tmpfs unless stated otherwise.

## A collector's memory

It was not a leak. Collectors [keep freed memory](page-faults.md), glibc gives each concurrent thread its own arena, and
`malloc_trim` does not shrink the end of such an arena. So each arena kept the buffers of the largest query that had used it.

| Variant | Anonymous memory after 10 minutes | Later |
|---|--:|---|
| As before, on disk | 186 MB | 268 MB after 48 minutes in the audit |
| 1 arena, on disk | 63 MB | Not kept, because all threads would share its lock |
| 4 arenas | 93 MB | |
| 8 arenas (`75f5d8d`) | 125 MB | 155 MB after 45 minutes |
| 8 arenas, and nothing is kept while epochs have less than 4 MiB (`c3fa328`) | 17 MB | See the results |

With large epochs, a collector still keeps up to 768 MiB of freed memory and the ends of eight arenas. No soak has
covered that case.

Eight arenas cost nothing that we could measure on the busy VM. In three alternating runs, ingest and merge
reached 5.24, 4.86 and 4.89 million records per CPU second without the limit, and 3.85, 5.10 and 4.67 with it. In one run
each, no aggregation of 12 million flows was more than 4% slower. We did not time queries of small epochs, which now fault their buffers in again.

heaptrack showed one lasting allocation per epoch, of about 0.5 kB, for the day's billing totals.

## etcd

| What grew | Cause | Fix |
|---|---|---|
| Memory | A member keeps 5,000 log entries after each snapshot, and the soak writes 4,000 per hour. Each holds a version. | The member configuration keeps 100. |
| Database | Only a leader compacts, five minutes after its start. In one run, revision 234 of 1,418 was the last compacted one. | The leading controller compacts (`2ade3bc`). |

## Replacing a wiped etcd member

Our first guess was a second wipe during the five seconds for which etcd refuses a new member. The generator now leaves
20 s after a wipe, but the failure stayed. The wiped member had been the leader. Its peer forwarded the removal to it and never
answered, and the request's timeout equalled that of the whole replacement. With a timeout of 3 s (`950c5cc`), the
original scenario passes that point.

## Report delay

The testbed polled every past epoch every 5 s, and collectors computed a report for each deleted one. Deleted epochs now get
status 404, which ends their polling. The interval for final reports grows with their age.

## Controllers

A non-finite estimate ended a controller with status 2, which systemd does not restart. An error in any background task now gives status 1.

## Results

Two runs ended early when other work exhausted the VM's memory. The table evaluates their samples until then. No client
command had failed in either.

| Code | Minutes | Collector 0's memory, second and last quarter | Above the limit |
|---|--:|---|---|
| Eight arenas, without the controller's compaction | 46 | 137 and 155 MB | Two collectors' memory, etcd's databases, and one etcd member's memory |
| All changes above | 22 | 17.1 and 18.5 MB | The memory of one controller and one etcd member |

The tool also compares nodes that restart, whose memory depends on the age of their process, and controllers that may not have led
yet. That probably explains the second row; we did not change the tool's rules. [audit.md](audit.md) has the run on the final code.

## Results

One run of the release build of `7edca00` lasted the full hour, on disk: 1,800 epochs and no violation. Of about 5,960 client commands, one failed
with a truncated response, and nine while the cluster stopped. Descriptors, mappings, threads, disk use and the report delay (0.30 s) were flat.

**The tool still failed it**, for the memory of `controller:0` and `etcd:1`. These are medians of anonymous memory in MB for each ten minutes:

| Node | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| `collector:0` | 18.5 | 20.2 | 21.6 | 22.0 | 22.1 | 22.8 |
| `controller:0` | 3.8 | 3.9 | 5.9 | 6.8 | 6.8 | 6.8 |
| `etcd:0` | 42.8 | 46.1 | 52.7 | 52.0 | 52.0 | 53.1 |
| `etcd:1`, which restarts | 32.8 | 23.7 | 26.8 | 31.9 | 39.0 | 29.9 |

Neither looks like a leak. The controller's step is presumably its first term as the leader, and the member's memory follows its age. The collector's
slow rise is within the limit, but a longer run must show whether it ends. The limits were not changed.

## Release 0.5.0

Both runs shared the VM with other work. **The tool failed both**, and its limits were not changed. Neither had a violation, the report
delay stayed at 0.3 s, and client commands failed only while the cluster stopped. The final code has not run for the full hour.

| Code | Command | Above the limit, from the second to the last quarter |
|---|---|---|
| `b3f4d6a`, a development build | `run_soak.py`, on disk | `etcd:1`, which restarts: 28.7 to 37.5 MB, and 13 to 18 threads. Every flowstitch process was flat. |
| `1b00e66`, the release build | `run_soak.py --minutes 16`, on tmpfs | Memory of `collector:1` and `collector:2` (17 to 20 MB), `controller:1` (4.8 to 7.2), `controller:2` (4.0 to 6.0) and `etcd:0` (38 to 47) |

In the short run, the collector and the controller that never restart stayed within the limit, at 22.7 to 25.4 MB and 5.4 to 6.1 MB.
Release 0.4.0 also grew during its first half hour, so this is probably warm-up, but the run cannot exclude a leak.

### Leak or warm-up

Resident memory cannot tell the two apart, so a 24-minute run of `44f4e39` also logged the allocated bytes: `mallinfo2` through a preloaded
library, and etcd's live heap with `GODEBUG=gctrace=1`. These are medians in MB for each four minutes:

| Node | Measure | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|--:|--:|--:|--:|--:|--:|
| `etcd:0` | Resident | 35.5 | 43.9 | 38.4 | 49.7 | 52.3 | 52.1 |
| | Live heap | 20 | 20 | 20 | 20 | 21 | 21 |
| `collector:0` | Resident | 22.2 | 25.8 | 26.1 | 26.4 | 27.1 | 26.2 |
| | Allocated | 10.9 | 12.0 | 12.1 | 12.4 | 12.7 | 12.7 |
| `controller:2` | Resident | 4.0 | 5.0 | 6.1 | 6.1 | 6.2 | 6.9 |
| | Allocated | 3.0 | 3.3 | 3.5 | 3.5 | 3.6 | 3.7 |

We found no leak:

- **etcd** keeps a constant live heap. Go lets the heap double before it collects, and resident memory levels off at 52 MB, as in the hour above.
  A restarted member begins at about 17 MB, so its medians follow the age of its process.
- **A collector** held 7.9 MB of what it had allocated in 360 epochs under heaptrack. The cache of 128 snapshots has 5.0 MB of that, and TLS connections
  1.7 MB. No other call site has more than 0.2 MB. The headers of the day's billing totals add 0.2 kB per epoch.
- **A controller** held 1.1 MB after 170 epochs, and 1.7 MB after 360 in another run. Connections take 0.9 and 1.1 MB of that.
  Between its steps, the allocated memory rises by less than 10 kB per minute. These runs cannot exclude a leak of that size.

**The tool failed all three runs of this investigation**, whose cores also ran sanitized clusters. Its limits and rules are unchanged.

| Minutes | Above the limit |
|--:|---|
| 36 | `etcd:1`, which restarted 14 times: 23.7 to 36.0 MB, and its threads and mappings |
| 24, the run above | `etcd:0`: 39.3 to 52.2 MB |
| 14 | `etcd:0`: 36.4 to 43.0 MB, and the controller to which heaptrack was attached |

The warm-up takes 15 to 20 minutes, so the second quarter of a run of less than an hour is no baseline. For restarted nodes, the tool would
have to compare processes of equal age. That change was not made.

**A 41-minute run of the release build of `7974f86` failed too.** Other work raised the VM's load average above 100 for most of it. It had no violation, the
report delay stayed at 0.28 s, and clients failed only while the cluster stopped. Controllers, routers and the feed were flat.

| Node | Above the limit, from the second to the last quarter |
|---|---|
| `collector:0` | 31.3 to 39.0 MB. Its medians for each sixth of the run were 24.8, 29.6, 31.4, 38.6, 39.8 and 39.4 MB. |
| `etcd:0` | 18 to 27 threads, and its mappings. Its memory reached 56 MB. |
| `etcd:1`, which restarts | 30.6 to 45.2 MB |

The collector's growth is one step and not a steady rise, but this run did not log allocated bytes, so its cause is unknown.

A full hour of `7974f86` then failed only on `etcd:1`, which restarts: 25.1 to 30.4 MB. Every flowstitch process was flat, and so was the report delay of
0.28 s. Seven of 5,800 client commands exited with status 1; their messages were not examined.

## Release 0.6.0

**The tool failed both runs**, of a full hour each with seeds 1 and 2, on the optimized build of `e7027b7`. Neither had a violation, the report delay stayed at 0.28 s, and clients failed
only while the cluster stopped. These are medians of anonymous memory in MB for each ten minutes:

| Seed | Node | 1 | 2 | 3 | 4 | 5 | 6 | Above the limit |
|--:|---|--:|--:|--:|--:|--:|--:|---|
| 1 | `collector:0` | 29.7 | 39.1 | 40.2 | 42.6 | 42.8 | 44.7 | |
| 1 | `collector:1`, 51 processes | 23.0 | 27.3 | 31.0 | 29.4 | 28.9 | 37.0 | Yes |
| 1 | `controller:0` | 4.2 | 4.4 | 5.1 | 6.0 | 6.5 | 6.6 | Yes; it first led after 24 minutes |
| 1 | `etcd:1`, 21 processes | 32.6 | 22.3 | 27.1 | 31.7 | 35.6 | 33.2 | Yes |
| 2 | `collector:0` | 31.0 | 35.3 | 36.1 | 37.0 | 37.1 | 38.0 | |
| 2 | `collector:2`, 40 processes | 25.3 | 34.3 | 27.4 | 32.1 | 29.5 | 36.7 | Yes |
| 2 | `etcd:1`, 19 processes | 29.4 | 27.3 | 27.6 | 27.1 | 36.0 | 27.1 | Yes |

The collector that never restarts stays within the limit, but still gains 2 to 5 kB per epoch. The client's bill covers the whole run, which may explain that; a leak is not excluded.

**Comparing processes of equal age was built, and undone.** It cleared only `etcd:1` of seed 2, so age does not explain the others. A reviewer (a model) also showed that it misses a
leak within a restarting node's process, which the tool's rule finds. The rule and its limits are those of release 0.5.0.
