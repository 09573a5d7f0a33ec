# Writing runs in half the time

## Problem

A replica spent 4.2 to 4.9 CPU µs per flow on merges, runs, rollups and verification. The next target has 75 million flows per minute and shard, so four cores allow 2.4 µs if the close pauses them for a quarter
of the time. The profile was flat, and earlier tuning had gained 5%.

| Per flow, from its batch to its saved hour | Before | Now |
|---|--:|--:|
| Decodes of the batch, besides the merge's keys and the flow rollup | 5, and 2 of its keys | 1 |
| Sorts, in memory of any size | 4 | 2, in the cache |
| Merges of sorted rows | 0 | 2 |
| Bytes of a row while it is sorted | 112 + 24 | 48 or 72, + 10 |
| Conversions between columns and row structs | 13 | 7 |
| Encodes and full decodes of a block | 4 and 4 | 4 and 4 |

## The limit

Hunts need each epoch in both orders at once, and 4.5 billion rows need a second pass, so two levels of two orders remain. A flow has about 12 values that are not constant in each order. At 2.1 GHz, by estimate:

| Work | Cycles | ns |
|---|--:|--:|
| Unpacking the batch once for the run and once for the rollup, 20 values at 3 cycles, and two hashes | 170 | 80 |
| 2 × 25 comparisons for the epoch and 2 × 6 for the hour, at 3 cycles | 190 | 90 |
| 8 passes between rows and sequences, 12 values at 2 cycles | 190 | 90 |
| 48 entropy-coded values at 5 cycles, and 48 packed ones at 1 | 290 | 140 |
| 450 bytes through memory at 10 GB/s, and 120 through the page cache at 3 | | 85 |
| Totals by address, port and context | 120 | 60 |
| Sum | | 545 |

## Options

| Option | Outcome |
|---|---|
| No runs of epochs | Not built. Hunts in the current hour would scan batches, and the hour still needs a distribution pass. |
| Plain columns for the runs of epochs | Not built. It should save 0.15 µs, but takes 62 instead of 37 bytes and a second decoder. |
| Highway's vector sort and 16 rANS lanes | Not built. The states would cost 0.8 bytes per flow, and it needs another library. |
| **The same format, with fewer and narrower passes** | Chosen. |

## Steps

CPU ns per flow of `write_hunt_history`, 12 to 24 million rows, on a Xeon at a load of 20 to 40. Runs of equal code differ by up to a fifth.

| Change | Epoch run | Hour run | Verification |
|---|--:|--:|--:|
| Before, at a load of 3 | 1,570 | 1,240 | 470 |
| One decode into narrow rows, a stripe sorted by the thread that encodes it, an hour merged, columns hashed | 780 | 800 | 270 |
| Packed values in four lanes, vectorized bounds, and a function per column group instead of one flattened one | 610 | 610 | 280 |
| Masks instead of branches in the sort; four rANS states of 32 bits; votes on every third value | 570 | 600 | 340 |
| Two states of 64 bits that exchange a word once per three bins | 570 | 525 | 265 |

- **GCC turned the sort's selections into branches.** An empty `asm` on the mask took the sort from 213 to 125 ns.
- **Four states were slower than two,** 215 against 139 ns for all decoding. GCC vectorized them, and without that it spilled them. With busy hyperthreads the number of instructions matters, not the latency.
  A state stays below 2^63 after three bins exactly if it was below 2^33 times the product of their weights, so one test serves three. That took decoding to 116 ns and encoding from 200 to 145.
- **The states and the sparser votes cost 0.15 bytes per flow.** The goal of a few percent fewer bytes is missed.
- **The verification decoded every batch again.** The run then listed the checksum of the batch whose records the writer hashed, and only other bytes were decoded. That was [unsafe](#injected-faults), and the figures below predate its removal.
- **The address rollup** keeps 12 instead of 72 bytes per entry, in 256 partitions, and merges the sorted sequences of a bucket. On small inputs it was no faster, because its entries were assembled in a buffer
  and copied, which stalls on the stores: 97 ns in one function. They are now written in place.
- Padding the columns against conflicts in the cache sets, and selections instead of indexed pointers in the decoder, gained nothing that the noise would show.

## Results

CPU µs per flow on the shared Xeon. No idle machine was free, so each row is one run. The first two ran side by side at a load of about 200.

| `write_hunt_history` | Epoch run | Hour run | Verification | Hour's addresses | Flow rollup | Sum |
|---|--:|--:|--:|--:|--:|--:|
| 60 epochs of 300,000, before (c1b93e20) | 1.68 | 1.28 | 0.46 | 0.12 | 0.33 | 3.87 |
| The same now | 0.69 | 0.70 | 0.30 | 0.09 | 0.30 | 2.08 |
| One epoch of 75 million, 2,000 routers, at a load of 25 to 100 | 0.59 | 0.52 | 0.22 | 0.24 | 0.16 | 1.73 |

In the same pair, the run grew from 21.54 to 21.63 bytes per flow. The two lists of addresses took 0.26 and 1.38 CPU s instead of 0.30 and 1.73, and the other hunts as many as before.

| A real collector, with its merges and all other background work | µs | Peak heap |
|---|--:|--:|
| `compaction/run`, 60 epochs of 200,000; 4.2 to 4.9 before | 2.9 | |
| `compaction/run --backlog`, 2 epochs of 20 million, three runs before the entries were written in place | 2.49 to 2.59 | 1.6 to 1.8 GB |

Two epochs share few addresses, so their hour's rollup costs as much as their own, which a whole hour avoids. The goal of 2.2 µs is thus not shown, and 1.5 is missed. The writer and the verification alone take 1.33, or 3 times their share of the limit.
Twenty routers' upload for the newest epoch was answered 0.27 to 0.71 s after its end with the backlog, and after 0.49 to 0.64 s without it. The complete report was not timed.

## Injected faults

23 faults were injected into the writer, one at a time, and three replicas compacted 45,000 random records with parts, translations and both IP versions.

| Fault | Batches not decoded again (9a467a3c) | Now |
|---|---|---|
| 8 before the writer's hash: swapped ports, two other swapped columns, no durations, no TTLs, a dropped row, swapped IPv6 halves, a lost part, all parts united | **Batches deleted, records lost** | Refused |
| 14 others in the decoder, the sort, the hour's merge and the encoder | Refused | Refused |
| The hour's merge marks every record as a flow | Saved | Refused |

A hash that the writer computes from its own decoder's output says nothing about that decoder, so the verification decodes each batch through `BatchReader::read_records` again. In one program with a switch,
`compaction/run --backlog` with 2 epochs of 6 million went from 2.56 to 2.74 µs per flow, in one run each at a load of over 100. The final build took 2.68 and 2.88. The last fault passed because record hashes omit
merge results, so the rows must now add up to the epochs' flow counts and bytes. Other merge results are only compared between the orders; the raw records allow computing them again.

A testbed run of 75 epochs (10 routers, two shards, floods, 461,962 records) gave equal rows, groups, exports, digests, bills and coverage from batches and from runs. The runs had the same bytes with 60 KB of sort memory,
after kills that left temporary files, and after a full disk.

## Two workers

One worker wrote epochs and hours, so at the next target the newest epochs would have had no runs for 15 minutes of each hour. Each now has a worker, and a task retries while the other works on its hour.
That can double the writer's memory and threads for the time of one epoch. Running epochs at the hour's cancellation points would keep the threads but not the memory, and was not built.

## Memory and disk

An epoch of 75 million records, a fifth of them IPv6, needs 3.5 GB, because the IP versions are sorted one after the other. A replica with 32 GB allows 4 GiB. With less, each pass decodes all batches again, for about 0.1 µs.
Rows with parts or with merge results take 120 further bytes, which are not counted. By count, an hour takes 1 GB on four threads, whatever its size, and the address rollup writes parts beyond 2 GiB.
At the next target, the epochs' runs take 166 GB until the hour's 100 GB are written, beside up to three hours of batches.

## What stands in the way

- No function has more than a tenth of the time. Entropy coding takes 0.3 µs, sorting and distributing 0.25, and the passes between rows and sequences 0.7, at about 25 cycles per row and column group. Those would need AVX-512's compress and expand.
- The address rollups decode three column groups of both runs again, for about 0.1 µs. The writer has those columns.
- The verification has one thread. At 0.4 µs per flow, an hour of the next target would take 30 minutes.
- **A late record in a compacted hour** still scans the hour, restores three epochs and writes two runs. Its keys could be looked up instead, but an overlay names rows by their position in a batch, and
  searches, rollups, totals and bills would each need to subtract the replaced flows.
- **An export** shares a scan from its third epoch on, among as many epochs as fit in a sixteenth of the memory: 6 at Suvara's size, and only one at the design target. Sharing there needs a file.

## Distinct values

One group's values had to fit in 512 MiB, at 9 to 18 bytes each. Passes over ranges of the values would suit every type, but each is another scan, and shards would need another parameter.
A range of 4,096 values now becomes a bitmap once it has 64, so a scanned /8 takes 2 MB. IPv6 addresses, and IPv4 targets that are sparser, keep the limit.
