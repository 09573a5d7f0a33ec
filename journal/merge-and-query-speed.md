# Speed of merge and queries

## Grouping by key range

Merge must find equal keys among up to 150 million records. A global array of hashes would take
1.2 GB, and fetching the duplicates afterwards would miss the cache on every field. Batches are
sorted by key, so merge instead cuts the key space at sampled boundaries and groups one range at a
time, each with a small hash table. The first estimate for that was 20 ns per record. It was wrong:
the first version read every key field by random access, and `Column::get_value` was 27% of a
collector's CPU time.

## Changes

Unless stated, figures are collector CPU milliseconds for 5 million flows, on a two-core machine
that was heavily loaded. The same code varied by up to 2x between runs there, so only large
differences mean anything. The first four changes were timed together, but each affects another query.

| Change | Before | After |
|---|--:|--:|
| Merge hashes decoded column ranges, with a 16-bit hash per destination (ingest and merge) | 3,003 and 3,512 | 1,516 and 2,542 |
| Address search finds its rows without selecting all rows first | 24 | 15 |
| Group table prefetches slots and entries (top sources; top ports) | 675; 705 | 386; 359 |
| Rows are formatted in a fixed line buffer (CSV) | 3,374 | 2,495 |

Four more changes were timed only together, on four cores of a quiet 32-core VM, in CPU milliseconds
of client and collector: one unpacking function per bit width, checksums with run-time vector
dispatch, a bitmap in front of the prefix search, and one group entry per run of equal keys.

| Query | `baseline` | All eight changes |
|---|--:|--:|
| Address search | 44 | 37 |
| 100,000 prefixes | 311 | 208 |
| Top 10 sources | 671 | 380 |
| Top 10 ports | 564 | 299 |
| Top 10 scanners | 1,888 | 1,346 |
| One port | 65 | 84 |
| Top 10 flows | 53 | 58 |
| All flows as CSV | 3,761 | 3,767 |

The quiet machine did not confirm the formatter's gain. The two plain column scans did not improve
either, so the unpacking functions have no demonstrated gain.

## What remains

- An address search is mostly fixed cost. On the small machine a search with no match took 28 ms, of
  which 22 were the client's start and TLS handshake.
- In `bench/collector/ingest/run` every router connects anew for each epoch, and libcrypto was 32% of the
  collector's time. Lasting connections were expected to raise the rate well above 3.75 million
  records per CPU second, but `bench/collector/long_search/run` gave 3.16 with one connection per router, 720
  million records and all 32 cores busy. That run was not profiled.
- Top sources still goes through one hash table of all sources. Aggregating by key range, as merge
  does, would keep the table in the cache; it was not built.
- A flow with two records costs about 1 microsecond to resolve by random access: merge alone took 55
  to 69 ns per record without duplicates and 227 to 268 ns with 20% extra records.

On one core instead of four, the search took 27 CPU ms and top sources 347. A rare address in 720
million flows took 46 ms with a warm page cache and 419 ms with a cold one, on the first attempt.

## When to merge

One debounce interval of 0.6 s was both a fixed delay and too short for a loaded machine, where
uploads can pause for longer. Merge now starts 0.1 s after the last expected manifest, and otherwise
waits 2 s.

## A benchmark check that failed

The totals were once 5,009,999 flows instead of 5,010,000, with the right bytes. Sorting the
generator's keys showed two equal ones, which merge had rightly joined. Ports now come from a
permutation. At `baseline`, about 4% of epochs still fail that check.

## Ingest: the handshakes

A profile showed that about half of the ingest benchmark's CPU time was TLS handshakes, at 7 ms each. The
benchmark connected anew for every batch, and the host's OpenSSL configuration prefers P-384, which has no
assembly in OpenSSL 3.0. We left the choice of groups to the host. Routers connect once per process, so the
benchmark now keeps its connections and prints the first epoch, with handshakes, separately.

## Merge: one sequential pass per batch

Merge decoded keys in windows of 192 rows across all batches, and decoded the dictionaries twice more for
its hashes and the address index. It now decodes each batch once, keeps a 4-byte hash per record, and loads
the records with repeated hashes batch by batch. With lasting connections, this gave 5.9 million records per
CPU second where the old benchmark and code gave 1.7 on the same two cores; the first epoch gave 3.0.
[page-faults.md](page-faults.md) has the next step.

## Top sources

CPU ms on two noisy cores, where unchanged code varied from 360 to 420:

| Attempt | Result |
|---|--:|
| Pipelined prefetches in the group table, and no result row for groups below the threshold | 458: no gain |
| Two scans: sum by 32,768 address buckets, then aggregate the 40 largest buckets | 168 |

The table of 711,000 groups was limited by memory latency, however it was prefetched. The bucket sums are
upper bounds, so the second scan proves its result or falls back to the full table. It also falls back if a
late batch changes a revision between the scans.

## One address

The client is 34 of 54 CPU ms: 17 to start the process and 9 in libcrypto. Linking Abseil statically, skipping
exit handlers and ordering libraries took the start from 11-15 to 8.5 ms. The collector now skips the
checksums of columns that the result does not show. On the 32-core VM these together gave 28-34 ms against
31-33, which is within the noise.

## Epochs with many duplicates

A surge epoch has a quarter more records than flows, and on two cores its merge was still running a minute later.
`Column::get_value` was the top function: each duplicate cost a chain of cache misses in every column.
`bench/collector/merge/run` reproduces that. Three runs each, on a busy 2-core VM:

| Change | CPU seconds |
|---|--:|
| Release 0.2.0 | 6.3 to 7.6 |
| Columns decoded for all marked rows of a batch, level by level; groups taken from the first hash table | 5.6 to 6.3 |
| Partitions of 128 rows per batch instead of 64 | 3.9 to 4.2 |
| 256 rows | 3.7 |

The first step alone gained little, because 64 rows hold too few duplicates for their misses to overlap.
