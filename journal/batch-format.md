# One columnar format for upload, retention and queries

## Problem

A replica may keep about 27 bytes per flow with all indexes, and ingest with merge must exceed 5
million records per CPU second. Fixed-width fields with 15% IPv6 take over 50 bytes. Rewriting
records into a second, merged store would double the writes, and raw records must stay readable
anyway.

## Options

The first three were rejected on estimates and were not built.

- Rows compressed with zstd: any read decompresses a whole block with all fields, and merge needs
  single records from hundreds of batches.
- Bit packing with a width per block of 128 values: one large flow in a block sets the width of all.
  Packets, bytes and duration came to an estimated 54 bits against about 27 of content.
- Blocks of 64 with their own base and presence mask: the block headers alone were 2.5 bytes per row.
- Chosen: levels of bit-packed values linked by rank bitmaps, with widths from dynamic programming.
  One structure serves skewed counters (higher bits are mostly zero) and sorted addresses (higher
  bits mostly repeat), and any value can be read alone. Rows are sorted by key, which merge uses.

The result was 20.85 bytes per flow on a replica on the first measurement, 1.31 of them for the
address index, so the format was not tuned further. With 20% extra records, half of them joined,
the overlay grows from 1.31 to 3.03 bytes per record.

## Address index

An hour of Suvara data has at least 24,000 batches. A Bloom filter inside each batch would cost one
page fault or disk read per batch. The filters of an epoch are therefore cut into slices by hash and
stored slice by slice, so a lookup reads about 50 KB per epoch.

## Encoder

The first encoder sorted twice by comparison and took 388 and 636 ns per record in two runs on a
busy two-core machine. A radix sort on the first 32 address bits took 269 ns there. The first attempt
at it wrote the destination dictionary before the source sections, because it sorts destinations
first; the reader's bitmap check caught that.

## Encoding time

With 1,000 full tables, encoding took about 90 CPU seconds at each epoch's end, and a live router's packets
wait meanwhile. A third of it was one cache miss: records were fetched in key order. Reading them in memory
order, and sorting 64-bit items instead of indexes into 56-byte keys, gives the same bytes in 157 to 249 ns per
record instead of 319 to 360, on two noisy cores. The first version lost the IP version of an item when it
sorted by later address words; a checksum of the output showed it, and a test now has such addresses.
