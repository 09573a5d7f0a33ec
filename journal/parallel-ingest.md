# Where the seconds after an epoch's end go

## Problem

Reports of 400 routers took 1.6 to 4.1 s against a target of 2 s, although two thirds of the cores were idle.
With 1,000 full tables they took 20.8 s against 5 s. We sampled all processes with `perf`, in steps of 0.5 s.

| Stage, 1,000 routers | Seconds | Limit |
|---|--:|---|
| Routers encode | 3 | All 32 cores; 90 ms per router |
| Each replica receives 3.1 GB | 15 | Its event loop: a quarter page faults, a fifth AES and checksums |
| It writes them, at the same time | 13 | Its one writer thread, 84% in page allocation |
| Report | 3 | Shares the cores with a merge that started too early |

These VMs return free memory to their host, so the first touch of a page is slow. `dd` filled tmpfs at 350 to
390 MB/s, and at 1.0 GB/s directly after a file had been deleted. We had blamed the disk, which takes 1.6 GB/s
with `O_DIRECT`. Eight processes filled memory seven times as fast as one, so threads are a remedy.

## Changes

- Accepted connections run on up to six threads. A connection reads its next message only after the event loop
  has handled the last one, so the state machines stay single-threaded and the backlog is bounded.
- A connection reads all that has arrived. Asio yields after each TLS record, which filled 1,000 buffers at once.
- A large write goes to up to six segments, because ext4 locks a file for each buffered write.
- Ticks fall on multiples of their interval, so an epoch closes at once.
- A report waits while uploads keep arriving. On two cores, 23 to 33 revisions had taken 13 to 18 s per collector.
- A reconnection's backoff counts from the failure. It used to start with the next upload, which delayed by 1 s
  the first epoch after a collector's restart.

They were measured together, on two VMs of one type. The stages show the two large gains apart: the event loop
fell from 15 to 2 CPU seconds, and receiving and writing from 15 s to 5.5 s, which is the disk's limit for 12.5 GB
of replicas and spools. The report took 10.4 s instead of 20.8 s.

`O_DIRECT` was rejected on paper: merge would read everything back, and records would need 4 KiB alignment.
Spooling only what is not saved within a second would cut a quarter of the writes, but a router's crash in that
second would lose the epoch.

Searches became slower, probably because each epoch has more files to map. Alternating with 0.2.0, an hour took
78 to 115 ms against 71 to 91 warm, and 688 to 733 ms against 336 to 475 cold.

## A paused collector

Two runs had shown 4.7 s with a collector paused at the epoch's end, which looked like a timeout. It was not: both
shared their disk with other clusters, and in one an epoch without a fault took 4.4 s. Alone on the VM, pauses gave
0.91 and 1.22 s, and epochs without a fault 0.78 to 1.37 s.

The logs of that search showed an idle, healthy connection that timed out. `TCP_USER_TIMEOUT` was shorter than the
keepalive idle time, so one lost probe could end a connection. There is now time for three.
