# Replacing batches by runs

Runs answer hunts, but beside the batches they take 49.6 bytes per flow instead of 29.0. Deleting the batches is the first time that a
collector removes saved data which has not expired. Until then, a missing batch meant loss: it raised the incarnation, was copied back, gave
a `missing_batch` gap, and changed the digests that totals, summaries and revisions name.

## Keeping the ids

| Option | Outcome |
|---|---|
| An epoch's ids are the union of its segments and its run's list | Not built. A start would read the lists of 360 runs, or need a second summary of the overlap, and copying would need a second way to learn ids. |
| Store a run as objects of the replicated set | Not built. Digests would change, and readers need one file. |
| Punch holes into the segments | Not built. Offsets would stay, but `tar` writes the zeros. |
| **A stub: the batch's record without content** | Chosen. Digests, the index, selections, catch-up, handover and coverage did not change. A stub takes 56 bytes. |

Segments of 0.6.0 mix batches with manifests, so each epoch is rewritten once. A pinned snapshot selects objects by position, so
it shares a `SegmentGeneration`, which receives the old positions at the rewrite and is freed with the last pin.

On a rescan, content takes precedence over a stub. A crash anywhere in the rewrite therefore only repeats it, and no removal needs a sync.

## Who writes a run

One replica could write it and two copy it, which saves two thirds of the CPU time. But it sends more bytes between the sites than the
uploads did, and hunts need the run while a replica is down. The bytes of a run are canonical instead, so each replica writes its own, and
pages can still be exchanged. Equal names are not required for deletion: a peer sends the ids that its runs list, and the intersection is
replaced. If a late record falls between two replicas' runs, only that batch stays.

Equal digests make runs nested, but safety does not rest on it. A run is removed only if another lists all of its ids.

## Backups

The documented `tar` relied on a store that only appends. It can pass `runs/` before a run is saved, and reach an epoch after its rewrite.

| Option | Outcome |
|---|---|
| A hard link to the run in each of its 60 epoch directories | Keeps the old command, but `cp -r` and `rsync -a` would copy each run 60 times. |
| Delete only a day after saving the run | Costs a day of batches, and 20 TB take longer than that to archive. |
| Watch the directory with inotify | Events coalesce, and a restart forgets them. |
| **`flock -s epochs tar ...`** | Chosen: exact for any duration. The old command can miss the hours that are compacted while it runs. |

## Checks

The simulation's checker decodes every synced run, and at each removal of a segment or run looks at what a power loss would leave. It detects
three injected bugs: runs that are not synced, a peer's forged list, and forged digests. The profile stops, wipes or cuts the power of a replica
at random changes of a file. A unit test does so before every change of a compaction, a recompaction and a refill.

These bugs passed all of that:

- **A repeated upload of a replaced batch was refused,** because the stub has another checksum. The router would have withheld its manifest
  for good. The benchmark found it by reusing an id. The size in the run's list is compared now.
- **A page of another run passes its checksum,** which depends only on its index. A copy could have mixed two runs, and a swapped file was never
  repaired. Scans now also compute the checksum of the content. Queries did not, and failed on that replica until its next scrub, so each page's checksum
  now includes a tag of the run's inputs.
- A refill omitted cache files above 16 MB, and then computed the hour's rollups again: 17 CPU s instead of 2.
- After saving a run, the compactor revisited the next period even if that was not due.
- The size limit reserved room for two of the largest recent epochs, and took an hour's run in a cache directory for one.
- A first version sped up an explicit `--scrub-bytes-per-second`, which the benchmarks use to silence the scrub.

A real cluster of 0.6.0 with route changes (218,026 records of 207,400 flows) was upgraded node by node. No run was saved while one old replica ran.
Flows, records, groups, ingress shares and the matrix stayed equal from 0.6.0 through compaction and a refill, and so did the coverage between the last three.

### On data of real routers

Two testbed runs of 80 epochs, with 10 routers, two shards, IPv6, a flood, a surge, route changes and router faults, gave about 280,000 flows each.
800 random filters, groupings, orders and series on their runs agreed with a Python model of the rows. All fixed requests were compared across
compaction and the refill of all six replicas. Further trials covered an old disk that returns, damage on two and three replicas, two full disks,
and both retention limits. They found two bugs:

- **The intervals of `--ingress` changed with compaction.** The variance weighted a flow's rows by their order in the scan, which matters once
  its weights differ between epochs. In the unit test, one interval was 0.11 or 0.17 wide. It is now a function of the weights' sum and count.
- **A bill rose after the restore of an unlocked archive.** A lost epoch keeps its totals, but the next one was merged again without it,
  and counted their common packets. Its totals now stay too. The loss itself appears as `missing_batch` or `no_manifest` with coverage 0.

## Measurements

`bench/collector/compaction/run`, with replica 0 on 8 cores of a host whose load was 50 to 500, so only CPU seconds are given. One hour has
12 million flows, a sixtieth of Suvara's.

| Step | Batches and runs | Runs alone |
|---|--:|--:|
| Bytes per flow (batches alone: 20.7) | 49.6 | 29.0 |
| Merges, rollups, runs and verification, in four runs | 51 to 59 | |
| Deleting the batches | | 0.3 to 0.4 |
| A hunt | 0.03 | 0.03 |
| The same, with the repair of a damaged page | | 0.04 |
| All flows of one epoch | 1.7 | 1.7 |
| A backdated customer's bill for the hour | 2.5 | 2.6 |
| A refill of 348 MB, which took 1.3 to 3.5 s | | 2.0 |
| A router's late upload of 150,000 records, with all that follows; the first hunt took 0.7 to 1.2 s | | 2.0 to 3.5 |

All background work takes 4.2 to 4.9 µs per flow, and at most 2.9 cores in any second. Half of 8 cores therefore suffice for about 35 million flows per
epoch and shard, if the pause takes its whole quarter. The next target has 75 million, so **it does not keep up there**.

With `--epochs 4320 --routers 12 --records 300`, 72 small hours took 142 CPU s to compact, and 48 s to refill.

Three replicas of ten hours were killed 16 times during their compaction, three times with a wipe, beside two clients that repeated hunts. All 443 answers
were right, and none failed. Seeds 4000 to 4399 of the simulation, and as many from 5000, 6000 and 7000, pass.

**Billing** first restored the batches, at 14 to 18 CPU s against 1.5 s. A scan per epoch would be worse, because every block has rows of all 60 epochs.
One scan now adds up all of them.

**The close.** On 36 hosts, runs and rollups were written during the close although they have a low priority, and page faults were the top symbol.
They now wait at their cancellation points from an epoch's first object until its complete report, for at most a quarter of an epoch. With a backlog and an upload without manifests, the process used
at most 0.1 cores in those 15 s, and about one before and after. The report's delay itself was not measured.

**Clients** waited 4 s for each request that a refilling replica could not answer. A health request before each query would cost a round trip, so
the replica refuses at once when its refill has outlasted one such wait.

## What stands in the way

- A late record restores three epochs, which scans the hour: 2 to 3 minutes of CPU time at Suvara's size, by extrapolation. Looking up only the
  late keys would avoid the scan, but the two epochs' runs and rollups are written whole.
- Reading all flows of one epoch decodes the whole hour. An export of consecutive epochs could share one scan, as billing does.
- A refill takes one epoch per tick of 20 ms, or about 4 minutes for 15 days, however small they are.
