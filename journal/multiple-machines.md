# Questions for more than one machine

1. Do acknowledged records survive a real power loss? On one machine, killing a process keeps the page
   cache, so a missing fsync would go unnoticed; the simulation only models it.
2. Does the report deadline hold with 80 ms between sites? An epoch's upload takes several windows and
   then the manifest, and each quorum read adds round trips. Loopback hides all of them.

The smallest cluster for both is three machines, one per replica and site.

## Results

Three VMs of 4 cores, each its own site, with 80 ms of round trip between all pairs; commit `920045f`.
Their network is tunnelled in software and slower than a real one. Each test ran once.

**Power loss.** `load_routers` uploaded full tables from 8 routers and logged each acknowledged batch on
an unaffected disk. In the middle of the upload all three machines lost power at once, which discarded
their unsynced writes. They held 137, 122 and 80 MiB, and had caught up within 4 s of the restart.
`bench/collector/load/verify_saved.py` read all 218 acknowledged batches back from each replica.

Parallel segment writes, which the simulation does not model, raised the question again. At `f8f28fb`, on three
6-core VMs with three segments each, all 2,492 acknowledged batches were read back from each replica.

**80 ms.** The first two epochs of `suvara.toml`, with the 400 routers spread over the three sites, had a
complete report after 4.8 s and 4.0 s and answered a query after 5.8 s and 5.6 s. The replay itself lagged
by up to 1.8 s. The oracle's read-back of all flows over those links was not awaited.

## Do shards scale?

On one VM, twelve replicas share a kernel, memory bandwidth and a disk, and four shards reach at most 2.9
times one ([collector-shards.md](collector-shards.md)). Only one host per replica can show whether the limit is
that machine or the design. The smallest such cluster has twelve 1-core collectors and a few hosts for the load.

Eight 4-core hosts each ran `load_routers CONFIG SEED EPOCH FIRST_ROUTER 4 8`, 30.72 million records in total, and
one of them then repeated `query --total` until it had all flows. One and four shards alternated, with empty stores.

| Seconds until | 1 shard | 4 shards | Ratio of medians |
|---|--:|--:|--:|
| Saved | 7.67, 8.33, 9.36 | 3.04, 2.44, 2.56 | 3.3 |
| Merged | 9.73, 12.71, 11.97 | 4.97, 4.60, 3.88 | 2.6 |

Saving scales much better than on one disk, but misses 3.5. The loaders started up to 0.4 s apart, which weighs
more on the short runs. Merge did not scale as expected. A query that precedes the last batch may cause a second
merge; that was not examined. The tunnelled network also uses each collector's only core.

That run leaves one question: is the shortfall a fixed cost of runs that last three seconds? It needs the same
hosts, loaders that start together, and a longer load.

The loaders now wait for the epoch's end. Each ran 20 rounds, 76.8 million records in total, and the query was sent
only when `/v1/epochs` listed all of them. Runs with one and two shards rotated over the hosts.

| Seconds until | 1 shard | 2 shards | 4 shards | Ratios of medians |
|---|--:|--:|--:|--:|
| Saved | 19.76, 16.32, 15.95 | 8.82, 9.04, 7.32 | 5.51, 4.78, 4.28 | 1.85 and 3.41 |
| Merged | 27.36, 25.29, 22.45 | 12.45, 13.37, 9.97 | 8.82, 7.28, 6.54 | 2.03 and 3.47 |

So most of the shortfall was the method. The median replica's CPU time fell from 15.0 s to 3.8 s, by 3.9 times. What
remains is the wait for the slowest of twelve hosts, whose CPU times for equal work differed by 60% or more.

## The design target in three sites

How soon after an epoch's end do 1,000 routers with full tables have a complete report and a first answer, with 80 ms between three
sites, and when a site loses power? One VM cannot tell, because the routers' encoding alone exceeds its cores
([cluster-scale.md](cluster-scale.md)). The smallest cluster has 21 hosts of 8 cores: twelve collectors in four shards, and nine for the
routers. It also shows how fast a replica refills, which on one host is limited by the relay that adds the delay.

`bench/collector/multiple_hosts/run` with a release build of 0b3845e took 70 core-hours. The network is tunnelled in software, and
the hosts' speeds differ by up to two times.

The first attempt had detours, loops and two packets per flow. Its workers lagged by up to 8 s, so it was stopped. The second had
`--ideal` and one packet per flow, and lagged by at most 0.3 s at an epoch's end. Its six epochs held 891 million flows, and five had about
1,000 gaps, as when every table overflows. Times are seconds after the epoch's end; all but the last column are from one collector.

| Epoch | Merge ended | Its duration | Durations of the report's revisions | Complete report |
|--:|--:|--:|--:|--:|
| 1 | 7.2 | 1.2 | 1.0, 4.2 | 8.8 |
| 2 | 8.3 | 2.7 | 7.2 | 11.5 |
| 3 | 9.7 | 2.6 | 7.7, 6.2 | 13.5 |
| 4 | 8.4 | 2.4 | 10.4, 8.7 | 16.8 |
| 5 | 9.9 | 2.7 | 9.1, 7.3 | 16.4 |
| 6 | 7.8 | 2.2 | 10.9 | 14.8 |

**The target of 4.5 s is missed, and release 0.4.0 took 6.4 to 9.2 s** on such a cluster. That run had 135 to 144 million records per
epoch and was not repeated, so the code and the scenario cannot be told apart. The wrong guess was that path classes had made reports cheap:
where every table overflows by another share, paths rarely join ([path-classes.md](path-classes.md)). Merges began only after 5.6 to 7.2 s,
so a free report would have missed the target too. Parsing the manifests for `key_changes` is within the merge's duration, and was not timed alone.

Three things were not measured:

- The first answer, which cannot precede its report. Worker 0 had not written its summary four minutes after the replay, when it was stopped.
- The sampled oracle's verdict, for the same reason. [Bug 30](bugs/30-worker-without-summary.md) has the likely cause.
- A report during a power loss. One site's collectors lost power only after the last epoch; searches were answered while they were down.

| Case | Result | Target |
|---|--:|--:|
| An absent address in one epoch, 15 commands from each of two sites, with the third down | Median 0.35 s; 0.29 to 0.56 | 0.3 s |
| The same beside 24 aggregations by address pair | Median 0.63 s; 8.4 s for the first | 0.7 s |
| Refill of 4,974 MB, including the start, on four hosts | 132, 187, 196, 199 MB/s | 220 MB/s |
| 32 plain TCP streams to the host that refilled at 196 | 276 MB/s | |
| A worker with the busiest router on one core, on two hosts ([testbed-replay.md](testbed-replay.md)) | 1.12 and 1.64 cores; 2.8 and 13.5 s of lag after 20 s | 1 core |

A third such worker wrote no summary. The flow filter and the choice of flows take 30% of the generator's profile.
