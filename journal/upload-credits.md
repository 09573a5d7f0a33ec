# Uploads under credits

## Problem

At the design target, 90% of the routers were saved after 1.9 to 3.6 s against a limit of about 2 s, and one router ended 0.4 to 4.2 s after them
([full-size.md](full-size.md), runs 2 and 3). After an outage of twelve epochs, the next report took up to 89 s.

## Why one router was last

- **The network held seconds of data.** In epoch 3 of run 3, the routers' hosts had sent about 7 of 8.3 GB after 1.24 s, while the collectors received 173 MB/s
  each and needed over 3 s. The window of 768 KiB limited nothing, because a table has about 700 KB per shard. In all, the hosts sent about 9.5 GB.
- **So TCP lost segments or timed out,** and a connection that loses its retransmission too waits for a doubled timeout on an idle network. The last router differed
  in every epoch, and its host mostly waited. With a site cut off, a router needs both remaining connections of each shard, and not the faster two of three.
- **The emulated link shows the same, but less of it:** 10% to 20% of the bytes were sent again, and the tail was up to 1.0 s.

The sockets' counters were not recorded on the cluster, so the timeouts are an inference. The median of 0.50 s for encoding was no work at all: the testbed's routers tick
every 0.5 s, and uploaded at the tick after the one that closed the epoch.

## Design

A probe already asked a replica whether it needs a batch. It is now the offer, and the replica delays its answer until it has room, which is the credit. The messages
are those of release 0.6.0 with three more fields, so mixed clusters need no second protocol. [The replication page](../docs/internals/replication.md#credits) has the limits.

| Option | Result |
|---|---|
| The first batch needs no credit | Saves one round trip. Rejected on paper: that batch is half of a router's bytes for a shard. |
| A window that shrinks when transfers are slow | Rejected on paper: routers on slow links would shrink it although the replica's link is idle. |
| A floor of 48 MiB that grows with the arrival rate | Chosen. The queue is at most 0.3 s of a link of 160 MB/s or more. |
| A second writer thread for versions and manifests | Rejected: the store allows one writer, and ext4's journal would join their syncs. They get the next write instead. |
| One epoch in each write | A catch-up on 600 epochs became too slow for its test. Only the two newest epochs get a write of their own. |
| Encryption on another thread of the router | Not built. It is about 10 MB per epoch, in records of 16 KiB between which ticks run. |
| One checksum less on the replica | Kept, but on the writer's threads. The scrub trusts the stored checksum, so a wrong one would discard an acknowledged copy. |
| `TCP_USER_TIMEOUT` | Closed a live peer's connection after 8 s of a zero window. The count of received segments tells that peer from a silent one. |

## Results

`bench/collector/upload/run` sends a full table's share for one shard from each router, over 80 ms, with the third replica down. It ran once for each version,
on a machine that other work kept saturated. Cells are seconds until half, 90% and all of the routers were saved, for each burst.

| Options | Limit | Before | After | Bytes sent, before and after |
|---|--:|---|---|--:|
| `--routers 1000 --link-mb-s 200 --queue-mb 300` | 3.34 | 4.1, 4.4, 4.5; 4.4, 4.6, 4.9; 4.2, 4.2, 5.0 | 5.0, 6.7, 7.5; 2.6, 3.8, 4.1; 2.3, 3.5, 3.9 | 1.10, 1.01 |
| `--routers 500 --link-mb-s 100 --queue-mb 150` | 3.34 | 3.4, 3.6, 3.7; 3.2, 3.3, 3.8; 3.4, 3.4, 4.4; 3.3, 3.3, 3.9 | 2.7, 3.6, 4.0; 2.4, 3.3, 3.7; 2.3, 3.3, 3.6; 2.3, 3.3, 3.4 | 1.20, 1.01 |
| `--routers 3 --mtu 1500 --congestion-control reno`, all replicas; the last router | 0.25 | 0.58 in each | 0.67, and then 0.29 to 0.30 | 1.02, 1.02 |

- **The first burst over new connections is slower than before.** It pays for the offer and for BBR's startup with fewer senders at once. The 7.5 s also coincided with four test suites.
- **BBR alone** gives the third row: the later bursts need no slow start.
- **On 36 hosts,** with 144 million records, 90% were saved after 3.0 and 4.2 s in two epochs without a fault, and the last router 0.8 and 0.7 s later. Plain TCP needed 3.5 to 5.5 s for
  the same bytes, so only fewer bytes would help. The first epoch took 6.2 and 8.8 s. A lagging replay hid the tail of the epoch with a site cut off.
- **The encoder** takes 7 ms of CPU time for the first batch of a full table with four shards. Prefetching cut the whole table from about 45 ms to 31. The hosts' 0.7 s are 42 routers on 8 cores.

With an MTU of 1500 and 300 routers, the benchmark's relay was the limit (30 to 60 s), because paced connections send two segments at a time.

## After an outage

400 routers lose all collectors for 120 s, in epochs of 10 s. The times are for the first epoch that ends after their return. Other work loaded the machine
in all runs, and in those marked `*` a replica got only 0.3 to 0.5 cores. The runs therefore do not measure what each change gains.

| Code | Cores | Saved: half, last | Complete report | The same in the first epoch, without a fault |
|---|--:|--:|--:|--:|
| Credits, each waiting offer probed every 2 s `*` | 8 | 21, 27 | 118 | 3.8 |
| Two probes per interval for the waiting offers `*` | 8 | 21, 33 | 44 | 1.4 |
| The same | 32 | 3.4, 7.7 | 13 | 2.0 |
| One epoch in each write `*` | 32 | 14, 19 | 49 | 4.7 |
| Small messages are read ahead, and 8 batches of a backlog are offered `*` | 32 | 3.0, 12 | 21 | 3.1 |
| The same `*` | 32 | 5.8, 15 | 32 | 0.7 |
| The same, with 0.85 cores per replica | 32 | 4.6, 7.6 | 8.2 | 1.0 |

No router logged a connection timeout, against 1,312 with release 0.6.0. **These changes did not reach twice the usual time.** What remained:

- The collectors return 2 s before the epoch's end, and 400 handshakes take about 2 CPU seconds on each. Routers were still connecting 1 to 3 s after the end.
- A restarted replica acknowledges an epoch only once its catch-up has compared it, which waits for the batches that a peer had by then.
- The backlog fills the whole window until the next epoch's offers arrive. A smaller window for it would help a replica that is short of CPU time; that was not tried.
- Merges, indexes and requested reports of the backlog share the cores with the newest epoch's. Its report came 0.6 to 17 s after its last upload.

### The backlog pauses during a close

A profile of one replica showed that the order of the queues is not enough. The backlog had two seconds to fill the window before the newest epoch's offers existed, and its
decryption, writes and indexes then shared the cores with that epoch. The handshakes took only about 1 CPU second. So earlier epochs now get 8 MiB per close, and the event loop accepts
all queued connections at once. The two changes were measured only together.

Seconds from the end of the first epoch after the return, in single runs. The usual time is that of the run's first epoch. The outage is 100 s, and 120 s in the last row.

| Routers | Code | Load average on 32 cores | Last router saved | Complete report | Usual report | The backlog's last report, after the return |
|--:|---|--:|--:|--:|--:|--:|
| 120 | Before | 100 | 1.0 | 2.12 | 0.34 | 3.6 |
| 120 | A pause of fixed length | 90 | 0.3 | 0.41 | 0.57 | 15 |
| 120 | The pause, prolonged by uploads | 65 | 0.3 | 0.34 | 0.59 | 15 |
| 400 | Before | 300 | 54 | 63 | 2.66 | 72 |
| 400 | Before | 105 | 5.9 | 6.75 | 1.30 | 14 |
| 400 | Before | 43 | 1.0 | 3.10 | 0.68 | |
| 400 | A pause of fixed length | 170 | 27 | 35 | 0.68 | |
| 400 | A pause of fixed length | 135 | 6.8 | 9.55 | 2.88 | 19 |
| 400 | The pause, prolonged by uploads | 105 | 2.5 | 4.29 | 1.33 | |
| 400 | The same, in the unchanged scenario | 55 | 0.5 | 1.42 | 0.67 | 19 |

- **A fixed pause ended too early on a saturated host,** so each upload of the closing epoch now prolongs it, to at most half an epoch.
- **The backlog takes longer.** With epochs of 10 s it has at most half of the time, and with 60 s about three quarters.
- **In the last run the upload took its usual time, and the report 0.9 s more.** The replicas used 17 CPU seconds in those two seconds. The testbed requests the reports of all
  missed epochs meanwhile, which is the probable cause; that was not profiled.
- **A saturated host still collapses.** In the run of 35 s, two replicas connected to each other only 5 s after their start, and caught up half a minute later.
  A replica acknowledges nothing in an epoch before that epoch's catch-up. Connecting to the peers before accepting routers might avoid it.

## A crash between an early batch and its checkpoint

The successor encodes that batch again, so the checkpoint must determine its content. It held only the number of shards, and a successor that knew a postponement, or fewer
shards, gave the id another content. It now holds each shard's first epoch. Uploading only checkpointed batches was rejected, because the first one would wait for half of the table.
A release that changes the encoder's output must therefore not continue a closed epoch of an earlier one under the same sequence numbers.

## New connections

The first epoch's upload took twice as long in every run. In [run 7](full-size.md#the-next-target), the replicas logged their credits four times per second, and three groups of shards had different windows.
Seconds until a replica had 90% of its 1.3 GB:

| Least window | Replicas | First epoch | Third epoch, without the site that was cut off |
|--:|--:|--:|--:|
| 48 MiB | 12 | 10.7 to 22.1 | 3.5 to 7.9 |
| 128 MiB | 6 | 6.4 to 13.3 | 4.3 to 6.6 |
| 320 MiB | 6 | 6.5 to 8.8 | 5.1 to 8.6 |

In the first epoch the window of 48 MiB was always full, and bytes arrived at 70 to 130 MB/s. A batch took 0.4 s and more in slow start, so less than a window arrived in 0.3 s, and the window never grew.
Later epochs gain nothing from a larger one, and a slow link would queue it. A router's credits therefore count a third during its first two seconds of batches, and again after two epochs without any.

The hosts that "mostly waited" with a site cut off were partly an artifact: that mean includes the collectors that were cut off.
