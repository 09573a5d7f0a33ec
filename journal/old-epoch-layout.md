# A layout for old epochs

## Problem

A cold search read 123 to 253 MB of a 240 MB epoch, and every aggregation scanned its period. The test
disk has a readahead of 8 MiB, which page faults in a mapped batch trigger. Mappings are now
`MADV_RANDOM`, and each section is requested explicitly. That change was not timed by itself.

## Options

These were the estimates before anything was built. The last option was chosen; "Sorted segments" below has the measured comparison.

| Option | Added bytes per flow | Read per row of a rare address |
|---|--:|---|
| Postings that name batches | 1 to 2 | Most of a batch of 600 KB |
| Postings that name rows, with page checksums | 4 or more | 20 to 30 pages, in dependent reads |
| Segments sorted by source and by destination | 40 to 56 | Under one block |
| Postings that name batches, with sorted copies of the rarest addresses' flows | About 6 | Under one block |

Batches take 20 bytes per flow, so full segments exceed the allowed quarter unless they replace the
batches.

Each hour has the totals of all addresses in the order of their buckets, and a bound for each bucket.
The two scans for the largest groups therefore need no new exchange of candidates between shards.

## Measurements

`bench/collector/long_search/run DIRECTORY --routers 100 --epochs 3`: 9 million flows, a development
build, two shared cores, one cold run and the median of three warm ones. The disk reads 1.5 GB/s, or
4 KiB in 0.13 ms. Cold means that file pages were evicted, but not directories.

| Query | Cold, ms | Read, KiB | Warm, ms |
|---|--:|--:|--:|
| An absent address | 11 | 24 | 1.5 |
| An address without copies, 183 rows | 145 | 67,340 | 20 |
| Top 10 sources | 33 | 1,112 | 12 |
| Top 10 links | 14 | 28 | 2.3 |

The address index took 9.2 bytes per flow there, and the rollups 1.1, together half of the batches' size. A full
hour shares its keys among many more flows; see below.

A scan grouped by source AS took 5.0 times the CPU time of one by port with a radix table over the
boundaries (556 and 111 ms). An array of totals instead of a hash table made that 4.3 (392 and 92 ms).
The lookup is still the largest cost.

`measure_sorted_parquet.py` runs the same queries in DuckDB, and is compared below.

### A full hour

These are medians with a `size_ratio` of 0.27, for 200 routers and 60 epochs: 360 million flows, which is half of a full-size hour, in a release build on 32 cores.
DuckDB ran alternately, and every answer was checked.

| Target | Measured |
|---|---|
| A quarter more disk | 27.7%: the address index takes 5.09 bytes per flow, and the rollups 0.48 |
| 64 KiB per hour without matches | 32 KiB |
| 64 KiB per matching row | 3 KiB for an address with copies; 175 KiB with 49 rows; 385 KiB with 7,495 |
| AS grouping within 3 times the CPU time of ports | 2.4, 2.4 and 2.8 times |
| Twice as fast as DuckDB | At least 8 times, except for the frequent address: 1.5 times warm, and 0.2 times cold |

The slowest cold runs took 33 ms for the periodic address, 40 ms for its /24 and 2.06 s for the frequent one. DuckDB's searches never took less than 190 ms, even
for an absent address; its row group size was not tuned. Merging and indexing the hour took 249 CPU seconds per replica.

### ClickHouse

Debian 12 has ClickHouse 18.16, and conda-forge only its Python client. `measure_clickhouse.py` uses version 26.7.2 from `chdb` 3.4.0, the
makers' npm package, with two fully merged MergeTree tables, the default codec and granularity, and the primary indexes in memory. Its times
are taken inside its process, whereas ours include HTTPS, a quorum read, the coverage and the ingress routers.

This and the next two sections use `--routers 200 --epochs 30`: 180 million flows, because all copies of a full hour exceed the disk. Every timed
answer was checked: searches by their rows and bytes, and aggregations by their ten sums. docs/performance.md has the medians of three alternate runs.
The binary had d998c87, which is described below, except for the two searches that open batches. ClickHouse is the better peer in every row:

| Our speed relative to ClickHouse; the target is 2 | Cold | Warm |
|---|--:|--:|
| An absent address | 1.5 | 2.8 |
| An address that appears every five minutes | 2.4 | 3.8 |
| 23 rows | 2.2 | 1.8 |
| 3,759 rows | 0.05 | 0.17 |
| The four aggregations | 11 to 40 | 12 to 126 |

With a `size_ratio` of 0.23, the address index takes 4.63 bytes per flow and the rollups 0.49: 25.5% of the batches. The rollups have a
nearly fixed size per epoch, so 400 routers would give about 24.3% (extrapolated). The smaller index raised the reads for the rare address from 175 to 255 KiB per row.

### Sorted segments

Commit ddb8ae0 adds `sorted_segments.cc` and `measure_sorted_segments.py`, and 6f80414 removes them. They rewrite the stored batches into
checksummed blocks of 1,024 rows with the batches' column encodings. Either each direction has a segment, or only the sources have one, and postings
name the blocks of each destination. The prototype handles only records with one part, and no merge.

| Layout | Added bytes per flow | CPU seconds to build | 6 rows, KiB | 23 rows, KiB | 3,759 rows, KiB | Its cold ms | Its warm ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| Index, ratio 0.23 | 4.6 (23%) | 116, with merges and rollups | 28 | 5,856 | 1,450,528 | 1,118 to 1,272 | 90 to 97 |
| Index, ratio 2 (two runs) | About 40 (its budget) | Over 240 s of wall time | | 1,124 | 99,388 | 98 to 118 | 40 to 44 |
| One segment and postings | 20.3 (101%) | | 244 | 376 | 32,168 | 155 to 209 | 10 to 16 |
| Two segments | 38.8 (193%) | 502 | 80 | 120 | 176 | 9 to 13 | 4 to 7 |

Sizes and reads are comparable, but times only roughly. The segments ran without an API, with `-O1` libraries, on 12 cores of another,
overloaded machine, whose disk read 863 MB/s, or 4 KiB in 0.26 ms.

The index stays, because only it fits in a quarter more disk. But one segment with postings meets 64 KiB per row for every address that was tried, at the
size of the batches. It would be the better layout if it *replaced* them. That makes it saved data: replicas compare and repair objects by
their original checksums, and raw records and late arrivals must survive the rewrite. That was not built.

### Attempts on frequent addresses

| Attempt | Result | Kept |
|---|---|---|
| Postings that name rows, and page checksums | Not built. With page protection on a batch of 602 KB, decoding one known row touched 24.9 pages on average, with all headers already parsed. That is 100 KiB, so the earlier guess that this meets 64 KiB was wrong. | No |
| Load a batch with one request (d998c87) | Cold 747 to 829 ms instead of 1,118 to 1,272, but warm 111 to 120 instead of 90 to 97. Recent epochs are warm. | No |
| Divide a short period's copies among the threads | Ratio 2, two runs: warm 40 and 44 ms instead of 122 and 166; cold 98 and 118 instead of 207 and 215. The other two changes were in the faster binary too. | Yes |
| `--index-size-ratio 2` | 49 and 26 KiB per row, and 2.3 times DuckDB's speed cold and 3 times warm, but only half of ClickHouse's or less. The store triples. | As an option |
| Store the merge revision in the index (62c6881) | 2.9 times as fast over fifteen days; see below. No gain on these 30 epochs: 22 to 23 ms against 21 to 26, with equal reads, probably because a start loads the newest 60 epochs' manifests. | Yes |

The last one came from `strace` of a cold search over 300 epochs of 400 routers, which took 0.74 to 1.07 s for 60 rows on two busy cores. Two rows had no copy. Opening
each of their epochs took over 100 ms, because it read the manifests of two epochs one by one, only to hash their ids into the revision.

### Fifteen days

The first attempts never reached the steady state. With 21,600 epochs of 2,400 flows and no derived data on any replica, the background work did not finish in the
420 s that the run allowed. In that state, at 80 ms, coverage took 3.65 s, and the timing of an absent address did not end within the rest of a 60 s limit. In an
earlier run on a saturated machine, the first search of such a store took 254 s, because it merged every epoch.

A replica indexes with one thread, so the benchmark now derives each 960 epochs in a deployment of its own and links the files into the measured one. With
100 routers that took 4,800 CPU seconds, and the run's limit of 300 s ended it before the first query.

docs/performance.md has the completed measurement: an optimized build, one shard, 20 routers and only 1,000 flows per epoch, far fewer than the disk holds.
Other tests ran on the machine. Cold means that file pages were evicted, but not inodes, and a replica loads its coverage blocks when it starts. Every target was met at that size.

| Cold, seconds | Target | Worst of three | Read, MiB | Extrapolated to 400 routers with full epochs |
|---|--:|--:|--:|---|
| Coverage | 0.5 | 0.16 | 0 | 0.2 to 0.6: the "Long periods" runs with 400 routers, plus one round trip |
| An absent address | 1 | 0.18 | 7.7 | 0.4 to 1.1, in the same way |
| An address that appears every five minutes, 4,320 rows | 5 | 3.25 | 82 | Unknown. Its rows would have copies, but each epoch's object index and routes are read for the ingress routers: up to 100 KiB per row |
| A week by port | 3 | 0.37 | 61 | About 1.6: 168 files of 69 CPU ms each, on 8 threads |
| A week by protocol or link | 3 | 0.17 | 5.3 or 1.3 | Under 0.5, in the same way |
| A day's top sources | 10 | 0.15 | 11 | Under 0.5, in the same way |

The periodic address was the one miss. In epochs this small, most addresses occur once and not all of them get a copy, so the search opens epochs. A build from before
62c6881, run afterwards on the same files, took 7.9, 9.0 and 9.1 s cold and 4.1 to 4.3 s warm, and read 506 MiB.

Not timed: for an epoch without a routing history, finding the ingress routers reads up to 32 earlier epochs with their manifests.
