# Keeping the open epoch through a crash

## Problem

The table died with its process, so an outage of 0.5 s cost 3.15% of an epoch's flows in the demo. The table also had to close
without stalling capture, within 32 MiB, and at no more than 10% of the packet path's speed.

## Where the table lives

| Option | Decision |
|---|---|
| A snapshot for every 1% of an epoch | Rejected on paper: 12 MiB every 0.6 s. |
| A mapped file in the data directory | Rejected on paper: after each writeback, a store faults and can wait for the disk. |
| A mapped file on a tmpfs | Built. It has no huge pages, and it can leak, so each router deletes the directories of wiped ones. |

A restarted process continues the table instead of exporting it. A second table would need a second record for each
continuing flow, from what is left of the budget.

At first the new process waited for a confirmed version. On a busy machine that took 0.96 s, and a kill of 0.5 s became a gap
of 1.95 s. It now records under its predecessor's versions, as a paused router does (`8696820`). The same scenario then had a
gap of 0.66 s, at a lower but still high load. That is 4% of its 4 s epoch more than the kill. It includes the process start and
the packets that the testbed had not yet delivered; the shares were not measured.

## What the kill tests found

The tests arm a kernel timer that sends SIGKILL, so it arrives at an arbitrary instruction. Without the undo entry, the table's
test fails within its 500 kills. The router's test found that the first checkpoint after a recovery lacked the assignment, so
a second kill in the first tick exported the epoch as two tables (`10ac0b0`).

## Traffic counters and the audit sample

These still died with the process, although port bills rest on the counters. They now have their own mapped file. A periodic
snapshot was rejected on paper, because it loses its interval. The audit buffer was an open-addressed table that moved entries
when it halved the sample, so a kill could have lost one. Entries now keep their index, and only a private index is rebuilt.

The bytes near an epoch's boundaries are not saved, because a report uses them only for an epoch without an outage. The outage
is a drop period without packets, so the manifest needed no new field.

With live capture (`bench/router/live_rate/run crash:28 crash:1`), the gap exceeded the outage by 0.61 and 0.67 s with 28
saturated cores, and by 0.27 s with one. The target is 0.6 s for an epoch of 60 s. Capture now opens before the spool and the table
are read, so what remains is the start of the process and the loading and attaching of the filters. Their shares were not
measured. Filters that outlive the process would remove the gap, but pinning them needs a writable bpffs.

## Speed

`bench/router/packet_path/run`, alternating with release 0.3.0, in million packets/s on 32-core AMD EPYC machines:

| Commit | Medians | Release 0.3.0 | Machine |
|---|---|---|---|
| `45a2c26` | 25.3, 23.8, 22.9 | 48.1, 43.3, 37.1 | Idle |
| `56a4bbb` | 34.7, 37.3, 35.4, 44.2 | 53.8, 51.3, 55.2, 50.4 | Load average 19 to 30 |

The loss is 12% to 36%, so the target is missed. It includes other changes of this release. In a profile, the traffic counters
and the audit sample take 7%, and the kernel about 6%, mostly for the table's pages. The benchmark allocates those for every 6
million packets, whereas a router does so once a minute. The cost of small pages was not measured by itself.

## Backlog

`bench/router/backlog/run` offers 7 million IPv6 packets/s with random addresses, in epochs of 1 s. Its generator takes about a
seventh of the time. The capture queues hold about 60 ms at that rate. The greatest backlog in milliseconds:

| Workload | `45a2c26`, idle machine | `56a4bbb`, load average 21 to 28 |
|---|---|---|
| 400,000 flows, a quarter owned | 88, 96, 93 | 98, 90, 90 |
| One-packet flows, a quarter owned | 111, 67, 64 | 77, 51, 70 |
| One-packet flows, three quarters owned | 2,689, 3,090, 2,320, and growing | 209, 135, 224 |

Evictions had read the details of each neighbor in the index. An index entry now holds its distance from its bucket, and the
next evictions are prefetched.

I expected a batch to take 3 to 5 ms, from the encoder's earlier figures. With random IPv6 addresses and split records it takes
10 to 22 ms. In these workloads the new table fills within 100 ms, so the memory limit forces five batches almost without a
break. The target was missed. Encoding on a second thread would overlap that work with capture, and [was the next step](epoch-end.md).

## Memory

`bench/router/memory/run` peaked at 35.9 and 36.5 MiB without the capture queues, so the target of 32 MiB is missed in that
worst case. At the peak, 0.16 s after an epoch's end:

| MiB | Use |
|--:|---|
| 12 | Code of the program and its libraries, of which 4.0 are libcrypto |
| 10.6 | The new table, nearly full again |
| 5.1 | The closed epoch's batches, until the spool has synced them |
| 3.4 | Spooled batches, mapped once for each paused collector |
| 6.0 | Heap, index and sketches |

The collectors now share one mapping. That was not measured again, and cannot close the gap alone. The batches would have to go
to the spool one by one.
