# The whole cluster on two cores, and with 1,000 routers

## Questions

Does a 400-router scenario with 12 million flows per epoch run in real time on two cores? Do 1,000
routers with full tables give a complete report in 5 s and queryable flows in 20 s on 32 cores?

## Runs

Two 32-core VMs of the same type were used, both shared with other jobs except where noted. The
second was about three times slower: in the same 1,000-router scenario, etcd took 80 CPU seconds
against 24, and the unchanged generator 1,847 against 526. Figures from different VMs therefore say
nothing about the code. Runs on the second have the faster packet path and merge.

| Run | VM | Complete report | Queryable | Replay lag |
|---|---|--:|--:|--:|
| 400 routers with faults | first | 0.8 to 4.3 s | 1.3 to 4.8 s | 1.9 s |
| 400 routers, epochs without a fault | second, saturated | 2.7 to 4.7 s | 3.3 to 9.2 s | |
| The same run, a collector killed at the epoch's end | | 3.3 s | 4.8 s | |
| The same run, a collector paused at the epoch's end | | 4.0 s | 5.6 s | |
| 400 routers on two cores | first | 4.5 to 27 s | 7 to 36 s | 25 s |
| 400 routers on two cores | second, saturated | 42 to 159 s | | 177 s, stopped |
| 1,000 routers, 180 million flows, before reports used threads | first | 11 to 13 s | 22 to 23 s | |
| 1,000 routers, full tables | first | 5.8 to 7.6 s | 16 to 21 s | 3.0 s |
| 1,000 routers, full tables | second, alone | 31 to 73 s | 40 to 80 s | 55 s |

## Findings

- Two cores are marginal. On the first VM the run used 692 of about 780 CPU seconds: routers 369,
  testbed 129, collectors 113, controllers 61, etcd 17. It kept every promise and had caught up by
  the end. On the second it fell behind steadily, with no function above 6% of the profile.
- Reports of 1,000 routers miss 5 s, and queries are at the limit of 20 s. On the second VM most of
  the delay was replay lag; six generator threads were probably too few there.
- A collector that missed one epoch of 150 million records caught up in 11 s under load.
- With two epochs retained, a collector's anonymous memory grew by about 490 MiB per epoch, to 3.4
  GiB. In the later run, after merge began to return freed memory, it was between 0.9 and 1.7 GiB in
  mid-epoch. The largest router went from 39 to 30 MiB.
- Three replicas write 10 GB per epoch, so five epochs did not fit the 24 GB disk. Those runs kept two
  epochs, put one replica on tmpfs and skipped the oracle. The two-epoch run was checked in full, in
  four minutes, and kept every promise.

## Release 0.2.0

Merge and the batch encoder had become about twice as fast, so we expected both runs to improve. Neither met
its target, on machines that cannot be compared with those above.

| Run | Complete report | Queryable |
|---|--:|--:|
| 400 routers on a 2-core VM, 93 s of lag | 16 to 93 s | |
| 400 routers on two cores of a busy 32-core VM | 16 to 61 s | 22 to 164 s |
| 1,000 routers, mostly on one disk of 500 MB/s | 13.9 to 20.4 s | |
| Two replicas on tmpfs | 11.3 to 19.7 s | 15.5 to 26.2 s |
| All replicas on tmpfs | No faster; stopped for lack of memory | |
| Four shards | 8.6 to 9.9 s; first epoch 13.4 s | |

At an epoch's end, 1,000 routers sort, encode and encrypt 150 million records on the same 32 cores on which three
replicas take in 10 GB, and the generator keeps running. A deployment spreads the routers' part over 1,000
machines. All five epochs' record counts were read back and equalled the acknowledged ones.

## Release 0.3.0

[parallel-ingest.md](parallel-ingest.md) has the profile and the changes. Replayed routers also tick every 500 ms
instead of 250. The first two rows ran side by side.

| Run | Complete report | Queryable | Replay lag |
|---|--:|--:|--:|
| 400 routers on two cores, before | 14 to 42 s | | 41 s, and not recovering |
| With those changes and the two-level timing wheel | 6.9 to 22 s | 12 to 126 s | 17 s, then 0 |
| With the faster merge and packet path, on another VM | 5.9 to 27 s | 11 to 71 s | 25 s, then 0 |
| 1,000 routers on one disk, before; first epoch | 20.8 s | | 1.4 s |
| After, until the disk was full | 9.4 to 10.4 s | 16 to 17 s | |
| Spools and one replica on tmpfs | 9.7 s, then 6.1 to 7.3 s | 11 to 19 s | 4.8 s |

The last two-core run used 672 CPU seconds, of which the testbed took 190. That leaves no slack for the surge.

In the run on one disk, about 250 CPU seconds preceded the report, 100 of them in page faults, so 32 such cores cannot
reach 5 s. Routers acknowledged 150 million records in each epoch of the last run; they were not read back.
