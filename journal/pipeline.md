# One pipeline for derived data

## Problem

Merges, reports, merged bytes, coverage blocks, indexes, billing totals and the other shards' retention each had a thread with its own
rules for polling, debouncing and retries. The merger listed all stored epochs ten times per second. No metric showed a backlog.

## Options

Rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Lifetime | One pipeline per revision of the deployment | One per process: applying a revision would wait for a running task |
| Threads | Seven workers | One pool: a backdated registration or a paused shard would hold up reports |
| Merged bytes | Only on request | On arrival: a refill would merge 15 days instead of copying the summaries |
| Billing totals | Once per epoch | On arrival: a registration on another shard causes none |
| Misdating detector | Keeps its thread | A step: it writes saved data, and its state must survive a revision |

The thread count did not fall, and the CPU time was not compared. The seeded simulation does not run the steps, because their outputs
are real files. Merge, report and index files still have separate caches.

## What it revealed

- A query with a pinned snapshot could get the cached report of later objects, and so claim coverage for records that its scan omitted.
  It now computes its own report in that case.
- Preparing a coverage block takes one quorum round trip per epoch that has no summary on any replica. With 21,600 such epochs at
  80 ms, that is half an hour by estimate, and a coverage request took 6.7 s meanwhile.

## Built and tested, but not in this release

Commit 49ddd5d has these changes. The billing, merge and API unit tests and five cluster test files passed before the change of the index size. Only the second was timed.

| Change | Expected gain |
|---|---|
| A bill pins its days, and asks each other shard for the whole period | Constant round trips, instead of two or more per day and shard |
| The first liveness probe after 150 ms instead of 250, and none within 100 ms of a response | With the client's collector paused, 1.55 s instead of 1.78 s; different machines and data |
| A coverage block pins its epochs | One round trip per 64 epochs |
| A merge revision omits the routing history unless the batches lack TTLs | A late history repeats no merge |
| The write queue is an eighth of the memory limit | |
| Copies in the address index stop at 23% instead of 27% | Under a quarter more disk |
| Benchmarks for a memory limit, and `long_search` with a round trip | |
