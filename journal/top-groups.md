# Finding the largest groups

## Problem

On 60 million flows and 8 threads, release 0.3.0 took 7.8 s for the top address pairs and 8.9 s for
sources by distinct destinations. Both computed every group to show ten, in entries of 72 or 80
bytes, and scanned the period again whenever 512 MiB were full. Its shortcut for top addresses worked
on one shard only, did not apply to distinct counts, and bounded a pair by its source's total.

## Design

- One scan sums the ordering counter over 65,536 buckets of the whole group key. A second computes
  the groups of the largest buckets exactly. A third follows only for other buckets whose sum reaches
  the last result. Sums add across shards, and a revision shows whether the scans saw the same rows.
- A group has no more distinct values than flows, so the same bound serves `--distinct`. Distinct
  values moved from full entries into sets of 8 bytes per IPv4 value.
- The first scan also fills a table of 16 MiB. If that suffices, as it does after a selective filter,
  no second scan is needed.
- A single key of 16 bits indexes an array, and totals without a filter are
  [saved per epoch](epoch-summaries.md).

Sketches would give approximate answers, and partitioned aggregation would still write every group.
Neither was built.

## Results

`bench/collector/aggregation/run --duckdb PROGRAM`, on 8 cores of a 32-core AMD EPYC VM that collectors,
client and DuckDB 1.5.1 share in turn. Figures are wall seconds: the median and range of three
alternating runs with equal results. DuckDB has integer addresses, in the faster of two layouts, and
starts a new process for each query, as our client does. Its last column is one repetition within a
process.

| Query | 1 shard | DuckDB | 4 shards | DuckDB | DuckDB, repeated |
|---|--:|--:|--:|--:|--:|
| Total | 0.026 (0.021–0.028) | 0.35 | 0.10 (0.09–0.11) | 0.33 | 0.04 |
| By epoch | 0.021 (0.020–0.022) | 0.33 | 0.10 (0.10–0.11) | 0.32 | 0.08 |
| Top ports | 0.10 (0.09–0.10) | 0.61 | 0.25 (0.21–0.27) | 0.75 | 0.27 |
| Top sources | 0.20 (0.19–0.25) | 1.28 | 0.41 (0.35–0.44) | 1.54 | 0.53 |
| Top address pairs | 0.34 (0.26–0.36) | 2.97 | 0.46 (0.45–0.50) | 3.17 | 1.57 |
| Sources by distinct destinations | 0.43 (0.39–0.46) | 3.65 | 0.59 (0.57–0.72) | 3.14 | 1.99 |
| Total of flows above 100 bytes | 0.10 (0.10–0.10) | 0.42 | 0.18 (0.18–0.19) | 0.42 | 0.03 |

The target of 3 times holds for the first six queries, but on four shards only barely for three of
them. It does not hold for the filtered total on four shards, or for most queries against a DuckDB
process that keeps the table in its buffer pool. The changes were timed only together, but bounds alone
decide the pairs, and the array alone decides the ports.

We estimate the roofline for pairs as two scans of about 20 cycles per flow: unpacking three columns,
hashing one dictionary entry, and three accesses to the second-level cache. That is 0.1 s on 8 cores of
3 GHz, plus 0.02 s for the client. Memory bandwidth allows more, as a scan reads under 10 bytes per flow.

Four shards add 0.08 s even to a query that scans nothing. Each call to another shard opens a new TLS
connection, which is the likely cause; it was not profiled.

## Smaller steps

CPU nanoseconds per flow on a busy two-core machine, for 3 million flows, one run each:

| Step | Top sources | Top pairs |
|---|--:|--:|
| First version | 52 | 82 |
| One 64-bit multiplication per bucket hash, and source runs expanded by words | 42 | 65 |

## Cancellation

A scan checks for a disconnection before each batch and each merge, and passes it on to the other
shards. In the benchmark, all collectors were idle within its first 0.05 s poll after the client was
killed, on one shard and on four. A merge that has begun still runs to its end.
