# The edge sample

No record had a customer or peer port, and a flood showed at 42% of its size. The sample must give any group with 1% of a router's bytes in an hour within 10%, from 128 KiB per epoch.
At 99% that takes 664 samples of the group, or 1,107 per epoch. A row of 23 or 47 bytes gives 2,800 or 1,400 per direction.

## What is drawn

| Option | Verdict |
|---|---|
| Flows, weighted by their bytes | Needs a counter per flow, so a flood decides the sample. Not built. |
| Packets, by random draws | Right for one end, but two ends share almost no packet. |
| Packets, by a keyed hash of their headers | Joins, but a flood of identical packets is one draw, and missing with a probability near 1. |
| Separate keyed and random samples | Robust, but about 1,500 rows each. Not built. |
| One priority sample with both draws | Chosen. The keyed draw stands for the last of the identical packets, and a random draw is saved only if a later packet repeats it. Ordinary traffic spends all rows on keyed draws, and identical traffic all on random ones. |

The first join gave a keyed row one packet, and matched random rows by flow. But a flow whose only identity is a 16-bit checksum repeats 17% of 25,000 packets, and those had no egress.
Rows now carry their number of repeats. What remains is [bug 1300](bugs/1300-repeating-flows-have-no-egress.md).

The hash includes the epoch. Otherwise a packet that recurs in each epoch would have one draw for a whole week, and the variance would be understated. A packet that leaves near a boundary therefore
also gets the adjacent epoch's draw, in a row that only joins read.

## Where it is stored

A sample in its own epoch must either precede the manifest, which adds 51 MB at 400 routers to a close that is bound by the network, or follow it, and outdate the merge 400 times.
It is therefore an object of the open epoch, sent 10 ms after the preceding router's. Snapshots list it without its content. An hour lies on one shard, so a join needs no network.

A week of 400 routers has 11 billion entering rows, and one router 28 million. A file per hour, sorted by router, would double 1.1 TB. Instead `sample.rollup` only maps ports to routers, and the scan reads
each epoch's index file and one object, without the store's lock.

Reading that index once per epoch instead of once per sequence number lowered the week's total from 12.4 to 5.6 CPU seconds. Both figures include background work, the first more of it.

| One port, one week, 43 tables of a million routes | Load | Cold | Warm |
|---|--:|--:|--:|
| Total | 30 | 2.4 s | 0.6 to 0.7 s |
| Top origin AS, cold as the first request after a restart | 30 | 4.0 s | 1.4 to 1.5 s |
| The same | 60 | 5.0 s | 3.2 to 4.8 s |
| Top source /24 | 60 | 4.4 s | 2.7 to 6.6 s |
| Hourly series | 60 | 3.4 s | 0.9 to 1.5 s |

The machine has 32 cores, and a long scan runs at the lowest priority. Only the queried router's samples are full; the other 399 have three small objects per epoch. The same port by egress router
did not finish its four runs in a minute: it reads every router's sample, and each epoch's index once per 32 routers. Totals by pair of routers would be the next step.

## Intervals

They are Fay and Feuer's gamma intervals, from the sum, the Horvitz-Thompson variance and the greatest threshold. 2,000 epochs of 20,000 packets showed a bias of -0.03%, with a standard error of 0.04%.

- A first comparison covered only 90% of the groups per epoch. The truth has true times, and 25 ms of clock skew moves 2.5% of a 1 s epoch. Without skew, the same seed covered 99.6%.
- Groups by both ends were covered 97.4% in one seed. Where the threshold is below 1,500 bytes, most bytes are certain, and they hid the skew of the rest. The upper limit now uses only the random part.
  That raised the coverage from 97.8% to 98.3%, on other seeds. The cause of the rest is unknown.

[docs/edge-sample.md](../docs/edge-sample.md#accuracy) has the final figures.

## Cost

At a load of 60, the packet path handled 16.7 to 17.0 million packets per CPU second against 17.5 to 17.6 without the sample, and 7.4 to 7.5 against 10.1 to 10.5 if all packets enter.
An external packet takes about 150 instructions, most of them to read its identity and hash it three times. Having the vector parser extract the identity is the next step. The two reservoirs take 1.0 MB.

## The independent test

| Bug | Finding | Fix |
|---|---|---|
| 1500 | A join matched rows by flow and level. A flow that fills the sample has 1,400 rows in the 1,024 levels of one octave, so most matched another packet. With half of such a flow discarded or rerouted, one egress got 41% too much. | A byte of the length became a fingerprint. |
| 1501 | Identical packets that left in two samples were found from the lower threshold on, but weighted by the first sample that had them: 90% too much. | The lowest threshold gives the weight. |
| 1502 | The misses of the joined intervals were mostly above them, some by a factor of 2. The testbed's UDP packets over IPv6 are identical. Their last 63 copies are one rare row, and the interval knew only the rows that it had. | A row of a repeated packet widens the upper limit by that row's weight. |

Byte intervals of joins then covered 99.6% of 4,057 groups, against 98.3%. 103 of 107 groups with 1% of their ingress router's bytes are within 10%, as before. A join has the busier router's threshold, so that share is not the promised one.

With `--routers 40 --seeds 4040`, the byte intervals covered 98.9% with one end and 97.8% with both. Of the 113 misses of the join, 52 are groups without a row, which have no interval; the rest give 98.8%.
An interval cannot allow for identical packets of which its group has no sample. All 154 groups with 1% of the busier router's bytes are within 10%.

### Cost

An identity cannot be skipped: a draw that depends only on the flow would sample whole flows. Each figure is the sample's CPU time in a profile, relative to the live view's sketches, which did not change.

| Change | Cost |
|---|--:|
| Start | 1.07 |
| A scalar loop per IP version, and lists of indexes | 1.01 |
| Bit masks instead of the lists. The guess was that their stores delay the next loads. | 0.93 |
| The vector parser writes the identity, and the watch filter has two bits per hash | 0.70 |
| GCC vectorizes the loops over 64 packets. It refuses `1 << index`, conditional loads and copies of structures. | 0.39 |
| One vector comparison for both hops, and UDP checksums from the parser | 0.34 |

At a load of 100, and with all packets entering, the packet path handles 10.3 to 10.5 million packets per CPU second. It had 8.7 to 8.9, and 11.8 to 11.9 without a sample and with the former parser. That is with AVX-512.

Live capture remains expensive. In `bench/router/live_rate/run alternating`, at a load above 120, the process takes 157 to 168 ns per packet, against 81 to 84 in release 0.6.0, and its ring overflowed in two of three runs.
The live view has 29% of the program's profile, and the sample 19%. Most of that is scalar: the identity of UDP packets without an identification (7%), and counting repeats (7%).

### Memory

The router's peak rose from 34.6 MiB in release 0.6.0 to 41.6 MiB. A log of its large allocations shows that the live view's sketches take 2.5 MiB, the reservoirs 1.0 MiB and the flood table's reserve 0.6 MiB. Program files take 0.8 MiB more.
The other 2 MiB were not traced; the process has two more threads.
