# Sorted runs instead of the address index

## Problem

A posting named only a batch, so each matching row cost about 0.5 MB. With realistic addresses, a server with 100 bots meant 26 minutes for 15 days, and a /16 96 minutes. The earlier benchmark data had
2 million addresses and no replies, which hid that. `bench/collector/hunts` has 37 million addresses, both directions, and flows that last several epochs.

## Layouts

Commit 04837b63 has `compare_layouts.cc`, and 8d704166 removes it. It sorts and encodes the same 60 million rows in each layout with the real block encoder, and counts the blocks that a hunt must read. Only the last layout
got a query path. Postings are the distinct pairs of addresses. Cells are blocks of 2,048 rows, and MB.

| Layout | Bytes per row | 100 bots | A /24 | A busy server | A /16 | 10,000 addresses | 100,000 |
|---|--:|--:|--:|--:|--:|--:|--:|
| By source and by destination | 14.4 + 14.1 | 2, 0.1 | 3, 0.1 | 18, 0.4 | 48, 1.4 | 614, 18 | 5,629, 162 |
| By source, with postings | 14.4 + 3.5 | 101, 2.9 | 142, 3.8 | 7,556, 220 | 7,366, 203 | 1,094, 24 | 9,875, 216 |
| By the busier address, with postings | 11.4 + 1.9 | 1, 0.0 | 132, 2.9 | 20, 0.4 | 9,554, 219 | 786, 13 | 7,422, 125 |
| **By server and by client** | 11.4 + 11.5 | 1, 0.0 | 2, 0.0 | 16, 0.3 | 48, 1.1 | 315, 7 | 3,052, 70 |

The busier address is the smallest and suits servers, but a network of clients is spread over a third of all blocks, so the /16 would read 950 GB for 15 days. It also showed where the bytes go: it stores a request
beside its reply, which then shares addresses, ports and epoch. Calling the endpoint with the lower port the server gives that to two full orders, needs no statistics, and halves the blocks of a list.
With several shards the two directions are on different shards, so expect the first row's size there.

## Format

- **Blocks of 2,048 rows, with rANS over bins.** The columns of batches would spend 0.6 bytes per row on headers at 1,024 rows. zstd would make the bytes depend on its version, and replicas compare their runs.
- **Pages with their own checksums** let the scrub and the repair ignore the format, for 0.2%.
- **Stripes are cut every 131,072 rows of the sorted sequence,** not per thread, so the bytes do not depend on threads or memory.
- **Lists of leading addresses lie beside the directory.** An absent address costs no block, and no Bloom filter is needed.
- **A third order for flows of at least 8 MB.** A maximum per block would need all directories: 2 million reads for 15 days. The order costs 1.1 MB per hour to scan.
- **Lists of server ports per block.** A port hunt reads 18 MB of 120 million rows, where the prototype's column took 323 MB.
- **The totals by address stay,** as `address.rollup`, for 1.5 bytes per flow: the top sources of an hour take 0.07 s, and a scan 4 s. They are summed from the runs, because a late record would otherwise restore 60 epochs.

## Writing

CPU µs per flow, on a Xeon whose other hyperthreads were busy, 24 million rows:

| Step | Epoch run | Hour run | Verification |
|---|--:|--:|--:|
| First version | 1.67 | 1.26 | 0.42 |
| BMI2 in the codec, prefetched output rows | 1.68 | 1.25 | 0.41 |
| Epoch runs packed without entropy coding (37 instead of 23 bytes) | 1.40 | 1.08 | 0.37 |
| Full hours on an EPYC, 30 threads | 1.61 | 1.12 | 0.35 |

I expected 3.5 ns per decoded value and measured 8.5. BMI2 lowered the codec's share of the profile from 23% to 20%, which the noise hides in the totals. With the rollups (0.08 for flows, 0.08 for the hour's addresses,
and about 0.2 for each epoch's) the sum is 3.4 µs, and 75 million records a minute on four cores allow 3.2. The rollups run on one thread between the parallel steps, so the wall time is further off. The profile is flat: block encoding 12%,
sorting 17%, the codec 19%. Next would be a real merge instead of a sort for the hour, and rollups beside the run instead of before and after it. A batch also costs 0.25 ms however small it is.

## Queries

docs/performance.md has the hunts. Two full hours were measured, because three did not fit the time of one benchmark.

- **Ranges of addresses instead of hash shares.** The beacon query over ten epochs takes 48 CPU s instead of 460, and reads each order once. A range is sized from the stripes' first addresses, and then from the memory that the last one took.
- That made a port hunt 50 times as costly as expected: 54 CPU s for an hour, because a search by address ignored the lists of ports. It takes 2.5 s with them.
- **`--interval` with `--top`** runs the usual search per interval, which uses the saved bounds of recent epochs. In a saved run each interval would scan the hour, so 20 share their scans: 156 CPU s for 60 intervals.
  All 60 at once took 193 s, probably because too many buckets reach the smallest result.
- **Progress is polled** on the connection that already probes the collector. Interim responses cannot follow the first row, and CSV has no place for a keepalive.
- The cache of routes for `ingress_routers` held 16 epochs, and a run interleaves 60. It now holds the hour that each thread reads.

## ClickHouse

On 120 million rows and an idle EPYC, seconds with a cold cache. Its `OPTIMIZE` was cut off by a timeout there, so that column may flatter us. The last column is an earlier measurement with a tighter schema (38 bytes per flow instead of 51 to 55).

| Hunt | API | Command | ClickHouse | Earlier |
|---|--:|--:|--:|--:|
| A beacon | 0.005 | 0.029 | 0.14 | 0.08 |
| 100 bots | 0.006 | 0.027 | 0.24 | 0.08 |
| A busy server | 0.010 | 0.032 | 0.12 | 0.18 |
| A /16 | 0.017 | 0.043 | 0.14 | 0.47 |
| 10,000 addresses | 0.056 | 0.092 | 2.1 | 1.9 |
| 100,000 | 0.31 | 0.39 | 3.3 | 5.5 |
| `bytes > 100m` | 0.004 | 0.029 | 0.67 | 0.54 |
| A port | 0.092 | 0.14 | 0.67 | 0.39 |

The race in docs/performance.md had a fully merged table, on a loaded machine. There the busy server and the /16 are only 1.9 and 1.8 times as fast. Runs take 58% of the 38 bytes, and 62% with the rollups.

## Damage to a derived run

No peer repairs a derived run. A search that met a damaged page after its first row was interrupted, where a damaged index of 0.6.0 only cost time.

| Option | Outcome |
|---|---|
| Write the run again and continue | Not built. An hour takes half an hour of CPU time. |
| Read the missing keys from the batches | Not built. An aggregation may have used half of the damaged block. |
| **Check the selected blocks' pages before the first row** | Chosen. It selects the blocks twice, and only for the hours that are not saved yet. |

A search with a limit and no order could then read gigabytes for ten rows, so beyond 2^25 checked rows it uses the batches. A page that fails between the check and the read still interrupts the search.

## Failover in a stream

The caller forgot complete groups of router and epoch, but a run interleaves them, so a failover after a million rows failed. A hash of every row would take 5.8 GB for one hour. A fixed order of the rows would serialize the scan,
and the next replica may have batches or other runs. A shard now names the task that read each row. A task's rows ascend, so the caller keeps its first and last key, and the hashes of the rows with those two.
Any later response can be filtered by these ranges, whatever its layout. The checksum of the omitted rows still proves the result.

## Routes by hour

`ingress_routers` cost 0.9 CPU ms and 32 KB per epoch with 400 routers, mostly to load the epoch's index of objects and to parse its links. A cache in memory would not help a cold hunt. `hour.route.rollup` has each distinct state once.
A beacon with a cold page cache, at a load of 60 to 90:

| Period | Fields | Seconds | CPU seconds | MB |
|---|---|--:|--:|--:|
| 6 hours, API | Default, before | 0.10 to 0.19 | 0.30 to 0.36 | 12 |
| | Default | 0.010 to 0.017 | 0.02 | 0.6 |
| 72 hours, command | Without `ingress_routers` | 0.06 to 0.09 | 0.07 | 3.8 |
| | Default | 0.09 | 0.16 to 0.19 | 4.6 |

Fifteen days should therefore take about 0.5 s. The benchmark's routes never change, and each further state costs what an epoch's links did.

## Cheaper writing

`write_hunt_history` with 8 million rows, with the variants running side by side three times. The runs and rollups had equal bytes. CPU µs per flow, summed over all steps:

| Change | Before | After | Kept |
|---|--:|--:|:-:|
| Huge pages for the rows and sort entries | 3.12, 3.39, 3.46 | 2.98, 3.23, 3.26 | yes |
| AVX2 for the bounds of a sequence, and an early test for constants | 3.12, 3.39, 3.46 | 3.14, 3.41, 3.43 | no |
| Radix passes of 8 bits before pdqsort | 2.82, 2.52, 2.62 | 2.66, 2.40, 2.54 | no |

The steps that do not sort were faster by as much in the last row, and it needs 16 more bytes per row. The profile stays flat: no function has more than a tenth of the time.
The flow rollup, and the decoding and sorting of the address rollup, now use the run writer's threads. The verification no longer allocates each record's parts.
Neither was timed by itself. The first step of `bench/collector/compaction/run` took 45 and 39 CPU s before all three changes and 42 after, so the noise hides them there.

## What remains

- `ingress_routers` still opens each epoch whose routing history is incomplete, or whose traffic no report has confirmed: 0.9 ms each, and more without any history.
- A scan of one compacted epoch without an address, port or size reads its whole hour.
- [run-writer.md](run-writer.md) continues with the cost of writing, and with the distinct values of one group.
- The order by client is larger than that by server although it has fewer columns. A dictionary of busy servers per run should save about 0.4 bytes.
