# A layout for old epochs

## Problem

A cold search read 123 to 253 MB of a 240 MB epoch, and every aggregation scanned its period. The test
disk has a readahead of 8 MiB, which page faults in a mapped batch trigger. Mappings are now
`MADV_RANDOM`, and each section is requested explicitly. That change was not timed by itself.

## Options

Only the last was built. The figures of the others are estimates.

| Option | Added bytes per flow | Read per row of a rare address |
|---|--:|---|
| Postings that name batches | 1 to 2 | Most of a batch of 600 KB |
| Postings that name rows, with page checksums | 4 or more | 20 to 30 pages, in dependent reads |
| Segments sorted by source and by destination | 40 to 56 | Under one block |
| Postings that name batches, with sorted copies of the rarest addresses' flows | About 6 | Under one block |

Batches take 20 bytes per flow, so full segments exceed the allowed quarter unless they replace the
batches. `AddressIndexOptions::size_ratio` spans the first and the third option, with 0 and 100, but
these were not timed against each other.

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

`measure_sorted_parquet.py` runs the same queries in DuckDB, and is compared below. Debian 12 has ClickHouse 18.16, and only its Python client was found in conda-forge.

### A full hour

docs/performance.md has the medians for 200 routers and 60 epochs: 360 million flows, which is half of a full-size hour, in a release build on 32 cores.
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

A frequent address needs postings that name rows, and a checksum per page instead of per column, which is a new batch format.

### Fifteen days

Not measured in the steady state. With 21,600 epochs of 2,400 flows and no derived data on any replica, the background work did not finish in the
420 s that the run allowed. In that state, at 80 ms, coverage took 3.65 s, and the timing of an absent address did not end within the rest of a 60 s limit. In an
earlier run on a saturated machine, the first search of such a store took 254 s, because it merged every epoch.
