# Keeping freed memory

## Problem

After merge's own loops had been halved, kernel functions for page faults were the largest part of the ingest
profile. A collector returned its heap to the kernel after every merge, and large buffers were mapped and
unmapped one by one. In a VM, the first touch of a page can also fault in the host.

## Changes

| Change | Effect |
|---|---|
| Collectors keep blocks of up to 32 MiB, and trim only beyond 768 MiB of free memory. Boundary records are hashed once instead of read twice, in the same step | Ingest and merge: 5.9 to 11.0 million records per CPU second on two cores |
| Routers keep the encoder's buffers and the first 65,536 slots | Peak 31.4 to 33.3 MiB, over the limit, although code pages were now released before encoding |
| A router with a large table trims its heap | 30.9 MiB |

A live router needs 4 MiB more for its capture queue, and has a machine to itself, so it still returns each
buffer at once. Only replayed routers, of which a testbed runs a thousand on one machine, keep theirs.

With 1,000 routers, a collector's anonymous memory was 0.5, 1.0, 1.1, 1.3 and 1.3 GiB after five successive
merges. Huge pages for a router's table gave no measurable gain in the packet path.
