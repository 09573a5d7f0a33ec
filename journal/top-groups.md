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

## Sessions and connections

The comparison above set our command, with its process start and TLS handshake, against one statement in a running DuckDB. The benchmark now
also compares session with session: one API connection against one DuckDB process. DuckDB's layout is the one that is faster in that session.

The guess about connections was right. A query on four shards made at least 15 calls, of which 12 asked one after another whether retention had deleted an epoch.
Collectors now keep their connections and ask the shards at once. The handshake had also been the test for a paused collector, so a reused connection
first gets a probe with the same timeout. In the same step, threads add up their arrays of ports before inserting them into the table.

The table has session seconds on four shards and 8 cores. The first three columns are medians of three alternating runs. The last two are medians of three repetitions on another
VM, whose other cores ran a testbed of 400 routers, so compare them only with each other.

| Query | Before | Kept connections | DuckDB | Second step | DuckDB |
|---|--:|--:|--:|--:|--:|
| Total | 0.080 | 0.009 | 0.030 | 0.007 | 0.032 |
| By epoch | 0.083 | 0.009 | 0.078 | 0.009 | 0.077 |
| Top ports | 0.185 | 0.112 | 0.352 | 0.143 | 0.450 |
| Top sources | 0.292 | 0.219 | 0.670 | 0.214 | 0.687 |
| Top address pairs | 0.348 | 0.306 | 1.74 | 0.316 | 1.81 |
| Sources by distinct destinations | 0.597 | 0.616 | 2.43 | 0.589 | 2.50 |
| Total of flows above 100 bytes | 0.178 | 0.102 | 0.045 | 0.111 | 0.053 |

On one shard, only the ports changed, from 0.080 to 0.064 s, which is the gain of the added arrays. In the worst of the three runs on four shards, top sources were 2.7 times
as fast as DuckDB, and the total 2.9 times.

The second step probes a connection once per query, starts no threads for a handful of groups, and divides the first scan's table among the shards.
Its changes were timed together. A profile of top sources showed no single bottleneck: 74% was our own code, spread over column decoding, hashing and the bucket sums, 15% the kernel and 5% checksums.

Four shards run 32 threads on the 8 cores. Giving each shard two cores of its own (6bc814d) was expected to save cache misses, but the ratios stayed at 3.1 for ports
and 2.9 for sources, so that option was removed from the benchmark. On four shards, these two queries therefore sit at the target of 3, not safely above it. The filtered total is not part of the
target, and takes twice as long as in a DuckDB session. Each of our scans verifies checksums and decodes columns of several levels.
