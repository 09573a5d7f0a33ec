# One pipeline for derived data

## Problem

Merges, reports, merged bytes, coverage blocks, indexes, billing totals and the other shards' retention each had a thread with its own
rules for polling, debouncing and retries. The merger listed all stored epochs ten times per second. No metric showed a backlog.

## Options

Rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Lifetime | One pipeline per revision of the deployment | One per process: applying a revision would wait for a running task |
| Threads | Eight workers | One pool: a backdated registration or a paused shard would hold up reports |
| Merged bytes | Only on request | On arrival: a refill would merge 15 days instead of copying the summaries |
| Billing totals | Once per epoch | On arrival: a registration on another shard causes none |
| Misdating detector | A step that successive pipelines share, because its state must survive a revision | Sharing a worker: a paused shard would make it skip epochs |

The thread count did not fall, and the CPU time was not compared. Overlays, summaries and blocks use the store's three functions for cache
files. Index files do not, because they are streamed. Reports, summaries and blocks keep their caches in memory: their sizes range from
a kilobyte to tens of megabytes, and one eviction rule would not fit them.

## What it revealed

- A query with a pinned snapshot could get the cached report of later objects, and so claim coverage for records that its scan omitted.
  It now computes its own report in that case.
- Preparing a coverage block took one quorum round trip per epoch that has no summary on any replica. With 21,600 such epochs at
  80 ms, that is half an hour by estimate, and a coverage request took 6.7 s meanwhile. A block now pins its epochs.
- A late routing history repeated the merge, although only batches without TTLs need it. The revision now omits it otherwise.
- A bill took two or more round trips per day and shard. It now pins its days and asks each shard once per 8 MiB of totals.

The last three changes were not timed.

## In the simulation

`simulate FIRST COUNT pipeline` runs the production steps of merge, coverage and billing on each replica. Their files are on the simulated
disk, so power losses tear them, bits flip in them and backups bring old ones back. Requests at random times compare flows, coverage,
merged bytes and a bill with a new computation from the same snapshot. One epoch gets no request, and must still have all its outputs.

| Injected bug | Detected as |
|---|---|
| The pipeline is not told of arrivals | A missing output |
| Overlays come from a merge that adds duplicates | Different flows |
| Digests do not change with a late object | Different coverage, and a different bill |

Seeds 100 to 3,699 passed, with about 310,000 compared bills; they found no bug. A seed takes about 0.5 s of CPU time in a development build,
so CI runs eight. It is a profile of its own, which leaves the events of all earlier seeds unchanged.

The services hold mutexes during quorum reads, so one fiber runs a replica's tasks and requests in random order. Arrivals and faults
interleave with them, but two tasks of one replica never overlap. Indexes, coverage blocks, retention and further shards are not in this profile.
