# Losing no packet at an epoch's end

## Problem

At 7 to 8 million packets/s, a router that owned all flows dropped up to 0.26% of its packets. It dropped 3.5% of a flood of
one-packet flows, and 1.7% with pauses of 50 ms. The capture thread also encoded the closed epoch, at 10 to 22 ms per batch,
and a ring held 75 ms.

## Changes

The figures are from `bench/router/live_rate/run` with 28 forwarding cores of 32. "Ring" is the greatest used share of a ring.

| Change | Result |
|---|---|
| A thread encodes the closed epoch, and a UDP record has 24 bytes instead of 48, in rings of 768 KiB | No loss with all flows owned (ring 0.32 to 0.47), IPv6 (0.71, 0.76), pauses (0.85, 0.90) or five version changes (0.33, 0.37). The two changes were not measured apart. |
| Evictions from a sorted run instead of a heap, and no table lookup for most shed flows (`6e28ac0`) | In the flood, 91 ns per packet instead of 102 to 112, and a loss of 0 and 0.015% instead of 0.29% to 0.57%, in alternating runs |
| Huge pages through `MADV_COLLAPSE` on the capture thread | IPv6 lost 0.03% again. Ticks after an epoch's end slept for 5 to 17 ms, which we attribute to that call's wait for all CPUs. It now runs on another thread. |
| A shortcut in the reader for general records of plain packets (`4203bef`, removed) | SCTP took 137 ns and lost 18%. With compact records for it instead, it took 111 ns in one run. |
| One loop without calls for compact records, with a cache of contexts; a bitmap of reserved flows | A quarter owned: 53 to 58 ns instead of 67 and 76. The flood: 79 to 87 instead of 103 and 121. These runs were on different machines, and the greater former figures include a profiler. |
| Rings of 896 KiB | 768 KiB still lost 0.08% with pauses and 0.005% of the flood in one of two runs, at 7.9 to 8.0 million packets/s. With 896 KiB, seven workloads lost nothing in three runs each (ring at most 0.81), those two at 7.1 to 7.6 million. The price is 4 MiB on 32 CPUs. |

A third run with 768 KiB had an overloaded host, which withheld 239 CPU seconds in 115 s. It lost up to 21%, and no ring of
this size could have prevented that.

`bench/router/backlog/run` now shows greatest backlogs of 17, 28 to 35, and 39 to 55 ms for its three workloads, in three runs.
[router-recovery.md](router-recovery.md#backlog) has the earlier figures.

## Memory against loss

Two full tables exceed the memory limit. So the capture thread waits for the encoder when the new table grows faster
than the closed one shrinks, but only while every ring is less than a quarter full. A slow router thus keeps its memory
limit, and a fast one keeps its packets. In the flood that adds about 5 MiB for a moment.

## Wrong guesses

- I expected smaller records to make the reader faster. At first it became slower: rebuilding the headers and looking up both
  interfaces went through the stack, and reading the rings took 38% of the process.
- The first benchmark alternated with a path without capture, which gave the reader half of the time to catch up. Loss is now
  measured without alternation.

## What remains

One thread reads all rings. In the first 100 ms of a flood it falls behind while it fills and then sheds the table,
which takes up to 0.71 of a ring. Several readers would need a table that is divided by hash.
