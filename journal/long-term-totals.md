# Long-term totals

Loads and the matrix lasted only as long as the flows. The goal: 13 months as saved data, a year within 2 s with percentiles, and no further scan of the flows.

## What is saved

| Unit | Verdict |
|---|---|
| Billing's day partitions | Rejected. Every write would outdate billing's header cache, each bill would read 34 MB of other objects per day, and those partitions never expire. The objects' ids, the version check and the percentile are billing's. |
| One object per day or hour | Rejected on paper. A late record rewrites all of it, and a short retention rewrites it every epoch. |
| One piece per five minutes, or a part of one if expiry is nearer | Built. A piece is a function of its epochs alone, so nothing is read, modified and written back. |

Billing orders its totals by a sequence number and repairs a stale write later. That is not enough here: a paused writer can win a tie after the flows are gone. Pieces are therefore selected by
the epochs that they cover, and then by a version that is taken before the inputs are read.

Hourly totals are written once a day's flows have expired, so they never need a correction.

## The hold on expiry

The first version released an epoch when its own digest and its predecessor's matched. A unit test found the hole: once the predecessor is hidden, its digest is no longer listed, so a late record there
went unnoticed. An epoch now stays served until its successor is released too.

An absolute hold would deadlock a full disk, which cannot save totals. The size limit therefore waits two epochs without progress, and the age limit waits forever.

The simulation's profile `totals` has shards, an added shard, retention limits and wipes. It detects a missing hold and a merge that adds duplicates. It found no fault in the protocol in 60 seeds.

## Reading

A year of 3,040 links has 320 million cells in 105,000 objects, and an object is verified as a whole. A derived file per day holds the same cells by series, with each series' sum. A request ranks the series by those
sums and then reads only the largest. It costs 60% more disk. Percentiles from hourly means would have needed no such file, but are too low.

The first ranking sent mean bytes per day as integers. For a period from 1970 they rounded to 0, and the order was arbitrary. It sends doubles now.

At 400 routers and a load of 75, 190 series took 0.4 to 1.3 s cached and up to 2.8 s from the disk. Two changes followed, and a repetition was abandoned at a load of 360, so their gains are unmeasured:
the default is 100 series, and the percentile skips rates below its heap, which had 36% of the CPU time. Adding up the steps had 29% and decoding 22%. All links took 8.4 s; a histogram per day and series would be the next step.

## Sources and their cost

| Table | Source | CPU per epoch, in a testbed of 400 routers and 3 million flows |
|---|---|--:|
| Links, ports | `traffic.rollup` | 6 ms |
| Protocols, prefixes | `flow.rollup` | 1 ms each |
| Source and destination ports | `flow.rollup` | 50 ms each |
| Pairs | The audit sample for flows, the edge sample for bytes | 0.5 s on several threads, which decode the samples three times |

These are the costs of requests, which run the saver's code. None grows with the number of flows beyond the samples' and the ports' limits. One replica per shard pays them.
Day files and hourly totals take 1.6 CPU seconds a day at 400 routers, and 11 at 2,000. In that testbed, the pairs added up to 68.17 GB and the merged flows to 68.10 GB.

A step keeps four pairs per router. All pairs would be 114,000 at 400 routers and 2.8 million at 2,000. The rest is one row, so an old period gives no complete demands for `plan`.

Prefixes could have come from `address.rollup`, but its files of single epochs are deleted after an hour. They are counted in the flow rollup's pass instead, on every replica:

| Counter | Nanoseconds per flow, for both addresses, without reading them |
|---|--:|
| Sets of four that a larger flow replaces | Not timed: a late flood of small flows never enters |
| Space-Saving per set, sorted by weight, 16,384 entries | 69 |
| Without branches | 46 |
| With prefetching | 38 to 45 |
| With 8,192 entries | 30 |

## A wrong guess

The collectors first exported link and port rates as metrics (commit "Keep 13 months of totals"). The routers already did, so that was removed.
