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
