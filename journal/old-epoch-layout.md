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
hour shares its keys among 80 times as many flows, but has not been measured. Nor have 15 days.

A scan grouped by source AS took 5.0 times the CPU time of one by port with a radix table over the
boundaries (556 and 111 ms). An array of totals instead of a hash table made that 4.3 (392 and 92 ms).
The lookup is still the largest cost.

`measure_sorted_parquet.py` runs the same queries in DuckDB, but has run only on 120,000 flows, which
allows no comparison. Debian 12 has ClickHouse 18.16, and only its Python client was found in conda-forge.
