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

An absolute hold would deadlock a full disk, which cannot save totals. The size limit therefore waits two epochs without progress, and the age limit one to two days.
At first the age limit waited forever, so one epoch that could not be summed, or one replica of 0.6.0, kept all flows until the disk was 90% full. That epoch also stopped the later steps of its day.

At first the size limit deleted only flows. In a testbed with a limit of 12 MB, the totals had taken 0.8 MB after 110 epochs, and nothing bounded them. On a disk smaller than 400 days of totals they would
displace all flows and then fill it. A full store now keeps 40% of its limit for five-minute totals and 10% for hourly ones. Deleting totals only after all flows was rejected, because the store would then hold four epochs for good.

The simulation's profile `totals` has shards, an added shard, retention limits and wipes. It detects a missing hold and a merge that adds duplicates. It found no fault in the protocol in 60 seeds.

## Reading

A year of 3,040 links has 320 million cells in 105,000 objects, and an object is verified as a whole. A derived file per day holds the same cells by series, with each series' sum. A request ranks the series by those
sums and then reads only the largest. It costs 60% more disk. Percentiles from hourly means would have needed no such file, but are too low.

The first ranking sent mean bytes per day as integers. For a period from 1970 they rounded to 0, and the order was arbitrary. It sends doubles now.

At 400 routers and a load of 75, 190 series took 0.4 to 1.3 s cached and up to 2.8 s from the disk. Two changes followed, and a repetition was abandoned at a load of 360, so their gains are unmeasured:
the default is 100 series, and the percentile skips rates below its heap, which had 36% of the CPU time. Adding up the steps had 29% and decoding 22%. All links took 8.4 s; a histogram per day and series would be the next step.

### All links

200 days of 3,040 links (175 million cells), cached, with identical output:

| Change | CPU seconds | Seconds | Load |
|---|--:|--:|--:|
| None | 17.6 to 18.4 | 4.4 to 5.2 | 64 to 69 |
| Decoding by column without branches, selection instead of a heap, and requests in the files' order (not timed separately) | 11.1 to 11.7 | 1.8 to 1.9 | 41 to 43 |
| No work for absent columns | 10.8 to 10.9 | 2.3 to 2.4 | 44 |
| None, alternating with the next row | 19.0 to 20.6 | 6.7 to 8.8 | 110 to 127 |
| All of these, on 16 threads instead of 8 | 10.5 to 11.3 | 3.6 to 4.6 | 108 to 130 |

A year thus takes about 20 CPU seconds, and still misses 2 s on eight cores. Decoding has a quarter of the time, and the rest is spread out. A further factor needs each day's rates in descending order, so that
a percentile reads only the first few. That works only for tables that one shard keeps.

The first request for pairs with seven unsaved epochs of 120 routers took 0.35 to 0.65 CPU seconds, mostly in the join of the edge samples, and the second 0.04. That was left as it is.

## Checks against the truth

- Two shards, 10 routers and 40 epochs, with a killed router, one cut off for 15 epochs, a wiped replica and a shard without a quorum: before and after expiry, protocols equaled the dumped flows, and links and ports
  equaled `matrix`. No port or prefix was too high, and each that was too low had incomplete epochs.
- With one shard paused for 100 epochs, the other went on saving totals and expiring flows.
- With a size limit of 18 epochs, a wipe and a stopped replica, the totals of 100 epochs equaled the sums that were read while each epoch was retained.
- 93,000 rows of 35 minutes, an hour and a week had the percentiles and peaks that a script computed from their five-minute bytes.

## Truncated responses

A query that ran during a shard's first expiry ended with "stream truncated". The collector had aborted it on purpose, but only its log had the cause. A trailer would need the final chunk, after which other HTTP clients
take the body for complete. The cause is therefore an extension of a chunk header that no data follows. On three full disks, 231 requests succeeded.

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
