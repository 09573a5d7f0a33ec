# Speed of the packet path and of `meter`

## Problem

The targets are 50 million packets/s per core from memory, and 15 times nfpcapd for `meter`. The
`baseline` commit handled one packet after another, apart from batched AES through OpenSSL. It reached
8.5 million packets/s and 5.4 to 6.1 times nfpcapd.

## Steps

Each row adds one change. The figures are the median and best of nine epochs of `bench/router/packet_path/run`, in
million packets per CPU second, on a 2-core VM that was busy with other work. Unchanged code varied by 15%
there, so small differences mean little.

| Change | Median | Best |
|---|--:|--:|
| `baseline` | 6.2 | 6.7 |
| Two bits per context and slice instead of a binary search | 7.8 | 9.3 |
| One parse loop with header prefetch and a protocol table | 10.3 | 11.5 |
| Stages over batches of 128, branch-free selection, slot prefetch | 12.3 | 13.8 |
| Prefetch of the sketch registers | 18.5 | 18.8 |
| VAES, and blocks built from words | 22.2 to 25.8 | 28.0 |
| The index prefetch really executed | 28.5 | 29.9 |
| Rejected: non-temporal prefetch of headers and descriptors | 20.2 | 20.5 |
| Ordinary prefetch of descriptors | 24.6 | 26.0 |
| Sketches use the hash unmixed | 23.2 | 29.8 |

The last two rows were measured under a much higher load and show no gain. On an idle VM, all but the last
step together gave 28.3 to 31.4 against 7.4 to 8.8 for `baseline`.

For `meter`, growing the table 16-fold on huge pages instead of doubling it took 0.21 to 0.32 CPU seconds
against 0.26 to 0.33, on the busy VM. That is within the noise.

## Wrong guesses

- I assumed that a 256 KiB sketch stays in the second-level cache. The header stream evicts it, and its
  one load was the hottest instruction of the program.
- I first blamed that stall on disabled speculative store bypass. A microbenchmark with data-dependent
  store addresses ran at full speed.
- The index load still missed after I had added its prefetch. GCC had found that a function with only a
  prefetch has no effect, and deleted the call. The disassembly showed it; `always_inline` fixes it.
- Huge pages for the whole process gave 28.1 against 25.6. A router does not use them, because they round
  up its resident size.
- nfpcapd and `meter` first disagreed: 207,610 flows against 150,000. nfpcapd writes a record for each DNS
  packet, so the generated capture avoids port 53.

## Fewer instructions

After those steps the profile was flat, and a Zen 3 core reached 31 million packets/s. These attempts followed.
Most were timed only on the noisy 2-core VM, so their single gains are not known.

| Attempt | Outcome |
|---|---|
| A scalar parser without branches | Replaced by the vector parser |
| An AVX-512 parser that builds the key with one permutation | Committed in `3ff805c`. Zen 3 lacks AVX-512, which I learned only from the benchmark. |
| The same with AVX shuffles | Kept, as the only vector parser |
| AES on 512-bit vectors where available | Kept |
| One loop for contexts, sketches and selection | Kept |
| Header prefetches spread over the stages instead of one burst | Kept |
| Huge pages | No gain |
| `mmap` instead of `read` for `meter`'s capture | Slower: 79 to 108 ms against 57 |

Together they give 34 million packets/s on Zen 3 and up to 45 on Zen 5, and 12.1 to 13.0 times nfpcapd.

## Shorter loops

Version 0.2.0 took 11 ns per packet on Zen 3 for context, sketch and selection, 7 for the table, 6.3 for parsing
and 5 for hashing. On Zen 5, only reading the descriptors and headers runs at 141 to 156 million packets/s, and
0.2.0 ran at 63 on 2,048 cached packets. So instructions were the larger limit and memory the smaller one.

To see gains of 1% on the noisy 2-core Zen 5 VM, I loaded each variant as a shared library into one process,
alternated between them every 250,000 packets, and summed the best of ten times for each such step. Each gain is
relative to the variant without that change. All variants produced the same sums of counters.

| Change | Gain | Kept |
|---|--:|---|
| Contexts in a loop without calls; hops and index in one entry, in a table prefix that grows | 12% | Yes |
| First cipher block without a copy of the key on the stack; unrolled loops | 2% | Yes |
| Parser offsets computed instead of loaded (`ce51501`) | 5% | Replaced |
| Separate bitmaps for partly and wholly owned slices | 2% | Yes |
| Slot prediction from four unaligned index entries | -2% | No |
| Those entries as an aligned bucket | 7% | Yes |
| Table stages one batch late (`ddbf55e`) | 0% | No |
| Batches of 256 instead of 128 (3% on Zen 3 too) | 3% | Yes |
| Batches of 512 | 2 to 4% | No: a router reads 512 packets at once, so it would not prefetch |
| Sketch rank from leading zeros, so the test is one shift; loop state in local variables | 3% | Yes |
| One index probe computation instead of two | 1% | Yes |
| Parser with 10 fewer instructions, but a table lookup for its pattern | -1 to -4% | No |
| One parser pass per IP version, with constant offsets (9% on cached packets) | 2% | Yes |
| Flags and packet count in one word instead of bit fields | 1% | Yes |
| Table on huge pages (3.5% on Zen 3) | 0 to 3% | Yes |
| Non-temporal header prefetch | -1% | No |
| BMI2 shifts in the selection loop | 1% | No: it needs another dispatch |
| The exact ownership test in its own loop | 1% | Yes |
| 4,096 slices per context instead of 2,048 | 1% | Yes |
| Header prefetches in three stages (a prototype gained 5% on Zen 3) | 2% | Yes |
| Those prefetches in steps of four; no version search when all grants have one version | Each below 1% | Yes |
| Descriptor prefetch 512 packets ahead instead of 256 | 2% | Yes |
| Descriptor prefetch 48 ahead, with a low-locality hint for headers | -13 to -15% | No |

With huge pages, `bench/router/memory/run` peaks at 29.2 MiB. They cover only whole 2 MiB ranges inside an
array, so a full table is no larger. A large table with few records can be up to 4 MiB larger.

Wrong guesses:

- I expected the late table stages to hide cache misses. The misses that remained came from index windows
  that crossed into a cache line that was not prefetched.
- I expected the parser's time to follow its instruction count. It follows the length of its chain of
  dependent loads, and then the rate at which it requests cache lines.
- Moving only the second cache line's prefetch to another stage lost 3% on Zen 3. Dividing the packets among
  the stages gained.

Not built: skipping the sketch load needs a least register above 0, which 745,000 flows in 262,144 registers
never reach. Sampling the sketch's input would add variance to the load estimates. By instruction counts,
AVX2 gathers or a separate parser for unselected packets would each save 10 to 20%, but duplicate the logic.

### `meter` and the encoder

Each row adds one change. The figures are the least CPU milliseconds of 19 runs on the Zen 5 VM.

| Change | Milliseconds | Kept |
|---|--:|---|
| None | 128 | |
| Read buffer with the alignment of the file offset (`50d3e03`) | 126 | No: no gain on Zen 3 |
| Writes of exactly 256 KiB, without stdio's buffer | 118 | Yes |
| Rows without a format string, and a table for IPv4 octets | 112 | Yes |
| Prefetch of pcap records (`50d3e03`) | 117 | No |

The column encoder now stores packed bits and bitmaps a word at a time, and has a direct-mapped cache before its
dictionary. Together these lower the columns of 30,000 records from 1.76 to 1.39 ms and the batch from 3.07 to
2.71 ms, with identical bytes. Ending the width search early showed no further gain.

## What remains

These are the medians of three alternating runs on a 32-core Zen 3 VM, whose speed varies with its host's load.

| Commit | Million packets/s | 0.2.0 in the same benchmark | Times nfpcapd | 0.2.0 |
|---|---|---|---|---|
| `50d3e03` | 42.5, 43.3, 47.0 | 36.1, 35.7, 30.2 | 16.2, 14.9, 14.3 | 13.4, 11.4, 14.2 |
| `daece7b` | 49.0, 47.4, 47.2 | 27.6, 32.2, 35.8 | 15.0, 15.8, 13.4 | 11.2, 13.8, 13.6 |
| `a8cc589` | 45.1, 44.5, 33.4 | 32.5, 33.7, 34.0 | 15.5, 14.8, 14.5 | 12.0, 12.4, 11.9 |

The packet path exceeds its target on Zen 5 and misses it on Zen 3, where the best epoch reached 49.5. The next
step is one of the two vector designs that were not built. `meter` reaches its target in four of nine runs. The
kernel still takes 40% of its time, mostly to copy the capture.

## After parts, counters and recovery

Release 0.4.0 ran at 34 million packets/s against 50 for 0.3.0, and may lose only 10%. A profile on a busy Zen 5 VM put about
9% of the time in new kernel work for the table's tmpfs pages, 7% in the traffic counters and the audit sample, and 4% more than before in
slot prediction. A packet's descriptor also grew from 24 to 32 bytes.

The table has the medians of three alternating runs on Zen 3, in million packets per CPU second.

| Commit | Change | With huge pages | Without | 0.3.0 |
|---|---|---|---|---|
| `a74a96a` | The counters share the loop that finds contexts (`1c3b9d5`) | 34.9, 32.2, 33.3 | 33.0, 33.2, 32.2 | 50.8, 39.1, 50.3 |
| `8b287e4` | That is reverted; no store per packet for observed contexts; no branch in the test for a split | 35.5, 33.3, 33.6 | 32.8, 33.3, 30.9 | 47.3, 46.4, 34.0 |

The target is missed, and none of the loop changes shows a gain.

- I expected the counters to hide behind the prefetches of the context loop. Instead, its stores waited for each lookup.
- `MADV_COLLAPSE` allocated 12 MiB of a tmpfs in 1.2 to 2.7 ms instead of 10 ms, apart from a first call of 30 ms. It also sleeps, so it
  moved to another thread ([epoch-end.md](epoch-end.md)). The second row does not count that thread's time. The remaining gain is in TLB misses.
- I expected to find one large cause. The cost is spread over all stages, so the next step is still one of the vector designs above.
