# Speed of the packet path and of `meter`

## Problem

The targets are 50 million packets/s per core from memory, and 15 times nfpcapd for `meter`. The
`baseline` commit handled one packet after another, apart from batched AES through OpenSSL. It reached
8.5 million packets/s and 5.4 to 6.1 times nfpcapd.

## Steps

Each row adds one change. The figures are the median and best of nine epochs of `bench/packet_path/run`, in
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

## What remains

Neither target is met. On Zen 3 a packet takes 11 ns for its context, sketch and selection, 7 for the table, 6.3
for parsing and 5 for hashing. The target allows 20 in total. The first stage includes the load sketch, which
the target's list of stages does not name, but a router cannot run without it. `meter` spends about 40% of its
time in the kernel, which reads the capture and writes the rows.
