# Merging while batches arrive

## Problem

At the design target, a replica's merge began when the uploads ended, decoded two epochs, and was repeated in full for each late object. It ended 6.5 to 10 s after the epoch
([full-size.md](full-size.md)). On one epoch of a testbed run with 250 routers and batches of the design target's size, it took 2.4 to 2.8 CPU seconds for 7.4 million records, or 350 ns each.

What that epoch's flows needed:

| Flows | Count | Read by the former merge |
|---|--:|---|
| One record, and none in the previous epoch | 5,585,000 | No |
| One record, with the TTL of the previous epoch's | 1,016,000 | No |
| One record, with another TTL or a discard, over 1.5 s after the previous epoch's | 573,000 | Yes |
| The same within 1.5 s | 15,000 | Yes |
| Several records | 90,000 | Yes |

So five sixths of the flows that were read could not have had a conflict. The rest is 3% of the records, and lies in every batch.

## The limit

Per record, a merge must read 21 bytes of a batch, unpack about ten values, write an entry, and read that entry in two epochs. That is about 60 bytes of memory traffic, or 6 ns at 10 GB/s per core,
and by estimate 50 cycles, or 25 ns at 2.1 GHz. Reading and resolving 3% of the records at 0.5 µs adds 15 ns. The limit for 29 million records is thus about 1.2 CPU seconds, of which
0.7 can precede the last upload. The result below is 4 to 5 times that.

## Options

| Option | Result |
|---|---|
| One hash table per epoch, filled on arrival | Not built. Each record costs two misses of cache and TLB, the table needs locks and growth, and a request for an earlier snapshot would need deletions. |
| Keep the batches of two epochs in the heap | Not built: 3.7 GB more at the next target. Copying and verifying them again costs about 0.5 CPU seconds. |
| Keep only the previous epoch's last seconds | Not exact. A gap must exceed one hop delay for each step of TTL, up to 38 s, and eligibility depends on all of a flow's parts. |
| Immutable entries per batch, by hash bucket, with a TTL and two times of 8 bits | Chosen. They depend only on the batch, so order and subsets of arrivals need no care. |

## Steps

CPU seconds for four copies of that epoch, 29 million records in 3,224 batches, with `bench/collector/merge/run`. The machine was a shared 2.1 GHz Xeon at a load of 20 to over 200, so elapsed times say little.
The former merge was not run on the copies; four times its figure is 10 to 11.

| Step | From scratch | On arrival | After that | A late router |
|---|--:|--:|--:|--:|
| Entries with times, in 1,024 buckets, each joined in one table | 10.2 to 10.7 | 2.0 | 5.1 to 6.2 | 0.47 |
| 128 buckets, divided again for the cache, behind a bitmap | 8.1 | 2.0 | 3.9 to 4.0 | 0.46 |
| Overlays encoded from the changed rows; discards looked up only for flows that have one | 7.2 | 2.0 | 3.3 | 0.38 |
| Prefetching the partitions' next lines | 7.1 | 1.9 | 3.2 | 0.41 |
| An early merge of seven eighths (2.7), and then the rest | | 2.1 | 1.6 | 0.37 |

- The first join was expected to take 10 ns per entry, and took about 50. It read nine entries at a time from each of 6,000 arrays.
- 256 and 512 buckets were as fast as 128, and 512 made a late router dearer (0.56).
- A surge with a quarter more records than flows is dominated by reading its records, and is no faster from scratch: 6.3 to 6.8 against 6.4 to 6.5. GCC had removed the prefetches
  of that stage, because their function had no other effect. With them, and a sort by rank, the part after arrival fell from 6.3 to 4.9.
- A late router is not free of the epoch's size: the join scans all entries against a bitmap, at about 5 ns each.
- With 74 million records, a merger keeps 1.8 GB. The benchmark peaked at 5.8 GB, with its 3 GB of batches.

Overlays are equal to the former merger's, byte for byte apart from the new total, on three real epochs and on 600 random ones with manifests, translations and wrong clocks.
The former result depended on hash collisions in one rare case, a record that continues into the last moments of an epoch with address translation. The resolver now applies the join's rule itself.

## The least memory

A merge holds the entries of both epochs at once, 24 bytes per record of an epoch. Collectors that read a limit of 256 MiB, which no kernel enforced, peaked at 176 MiB with 170 synthetic routers, against 109 in 0.6.0.
With 290 routers they refused the merge, which 0.6.0 finished in 177 MiB. With 600 MiB and 400 routers, the peak was 321 MiB. Decoding a few buckets in each of several passes would remove that bound, and is not built.

## On 36 hosts

With the first two steps, and 144 million records per epoch, 90% of the routers had saved epoch 3 after 3.0 s and the last after 3.8 s. 90% of the replicas had merged it after 5.3 s, and reported after 5.8 s.
Samples of one collector showed its cores 50% to 75% idle for the last 1.2 s of the uploads: single routers kept arriving, so no pause started the merge. That led to the early merge, which costs about one more CPU second in all.
Polling the epoch every 20 ms took half a core, mostly in tree lookups and in comparing manifests with the disk. Neither the early merge nor the following changes were part of that run.

## The report's waits

| Change | Gain |
|---|---|
| The previous epoch's routing history is read once, not for each check of a report | Two to three round trips, by count |
| A request watches the local store every 10 ms instead of reading a quorum every 50 ms | Up to a round trip and 40 ms, by count |
| The pipeline starts a settled epoch's report within 20 ms instead of 100 | 80 ms |
| An incomplete report is abandoned when the last manifest arrives | Up to one report, 0.75 s at 1,000 routers. Its results would have saved the next one only 0.15 s. |
| The overlay has the merged bytes, and they are counted beside the report | Four scans of a column per shard, and the round trips after the report |
| The audit join uses eight threads | 0.11 to 0.26 s of 1.0 to 1.2, in three alternating runs under load |

One run of Suvara's size on one machine (400 routers, 6 million flows, 30 s epochs, data in memory), at a load of 50 to 90, gave the complete report after 1.41, 1.06 and 0.81 s, and the first
search 0.03 s later. Both came 0.3 to 0.4 s after the last upload.

## Settings that belong to their epoch

A saved run first kept the `clock_error_ms` and `path_delay_ms` of its merge, so that a change rebuilt nothing. But a merge decides with its own bounds which parts the previous epoch may
count. Next to a run with other bounds, a packet could count in both epochs: on random walks, doubling the bounds between two epochs did so for 6 of 4,800 flows.

| Option | Result |
|---|---|
| A merge reads the previous epoch's bounds from its saved run | Not enough. A peer can save that run afterwards, and an unsaved hour can precede a saved one. Each derived file would have to name both bounds, and each request compare them with the runs. |
| Eligibility uses fixed bounds | It changes the rows of release 0.6.0 for other settings than the defaults, and loses scrubbed traffic where paths are slower. |
| The bounds are a saved object of each epoch, so that digests name them | Not built. It needs a new kind of object, which 0.6.0 refuses, and its write would change each epoch's digest during the close. |
| One saved schedule of changes | Not built. No digest covers it, so a replica could miss a change. |
| **Routers state their bounds in their manifests** | Chosen. Digests cover them, and 0.6.0 ignores the field. It cures [bills](bugs/1140-bill-across-changed-bounds.md). |
| A saved run answers only under the current bounds and merge rules | Kept for epochs that state no bounds. As in 0.6.0, a change rebuilds them. |

The rewritten run lists the same batches as its predecessor, so it supersedes that by its number of current epochs.

Next to an epoch with other bounds, a merge could repeat that epoch's choice with a second prover. It treats all of its parts as eligible instead, which can lose the first parts of flows with several TTLs at one boundary per change.
A file names no bounds if all its epochs and their predecessors state theirs. Reports, `traffic.rollup` and `route.rollup` still follow the collector's settings, and are derived again from manifests.
Raising a bound that was too small no longer corrects the earlier epochs.
