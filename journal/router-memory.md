# A router in 32 MiB

## Problem

A router with 150,000 records must stay within 32 MiB resident in its worst case.
`bench/router/memory/run` combines a full table of IPv6 flows, a 40x surge and three epochs without any
collector. The first measurement was 42.4 MiB.

## Layout

A slot is one cache line: the 40-byte key, with the context in its padding, and the open counters. IPv4
and IPv6 share the layout, so the IPv6 share does not matter. The hash and version, which a packet of a
known flow never needs, are 16 bytes in a second array, and the index has 8 bytes per record: 12.6 MiB in
all. Slots are handed out in order, so a lightly loaded router touches few pages.

Four parts in every slot would add 10 MiB. Closed parts are instead 24-byte nodes in a pool, with a third
as many nodes as records. When it is empty, a split is skipped, which can cost bytes but not a flow.

## What the 42.4 MiB were

I had budgeted for the table and underestimated the rest. An idle router already had 19.0 MiB, of which
14.8 were code of the program and its libraries. The table and sketches were 13.1, and the remaining 10
appeared only while an epoch was encoded, when the table, the batches and the encoder's buffers coexisted.

| Change | Peak | Effect |
|---|--:|---|
| None | 42.4 MiB | |
| Unmap read-only segments once, when recording starts | | Code 14.9 to 10.6 MiB |
| Release slots as they are encoded, and fix the allocator's mmap threshold | 31.4 MiB | Other memory 27.5 to 20.8 MiB |

The two were measured in one run and separated by `RssFile`. The first frees no physical memory at once,
because those pages stay in the shared page cache; it stops charging the process for the planner's
libraries and its own startup. For the second, the records of each shard are moved to the end of the
table, and batches are cut from there.

## Release 0.4.0

The router is now its own program and no longer unmaps its code. The benchmark has become harsher: the part pool is
full, and eight senders refill the table while the closed one is encoded. With one sender on two cores, a development build peaked at
32.8 MiB, just after an epoch's end:

| Part | MiB |
|---|--:|
| The idle process, mostly shared libraries | 14.5 |
| The closed table and its part pool | 12.6 |
| The encoder's buffers, the new table, its index and the sketches | 5.7 |

The encoder now keeps narrow columns, builds the part sections without a copy of all parts, and reserves its output. With eight
senders, a release build still peaked at 35.7, 36.4 and 38.1 MiB, so **the target is missed**. That peak probably comes later, when the
new table is already full and the encoded batches wait on the tmpfs for the spool.

Unmapping those batches would lower the resident size but free no memory, so it was not done. Encoding straight into the spool
would free it, but makes the encoder wait for the disk. The 0.5 MiB history of packet identities is not in these figures, because the
benchmark's packets have no identity.
