# Measuring coverage without an oracle

## Problem

Bounds do not say how much is held. One capture drop makes a bound 0, and no figure showed that a stopped feed cost 3% to
14% of all bytes. The CLI printed `expected_coverage` as a share of flows, and said 79.8% when 62.8% were held.

## Matching sampled flows with records

| Option | Cost | Verdict |
|---|---|---|
| The collector computes a fingerprint for every merged row | A merge and a scan of up to 150 million rows, on every shard, before each report. At 1,000 routers the merge alone ends after 11–19 s, and the report is due in 10 s. | Not built for reports. Searches do it for their matching rows. |
| Each audit entry has a bit that says "recorded" | A full buffer would evict the owner's entry while the ingress keeps its own, and the flow would seem missing. | Not built |
| The manifest lists the fingerprints of the sampled records | One scan of the table at the epoch's end | Built |

The last option trusts that every saved record yields a row, which the oracle checks. The keyed hash selects the
sample, because that costs one multiplication and nobody outside can fill the buffer on purpose. The fingerprint is unkeyed,
so that collectors can compute it.

The design lowered one common threshold when any buffer filled. One surge would then shrink the whole network's sample. The lists
are nested, so each flow is weighted by the best list on its path instead.

## Cost on the packet path

`bench/router/packet_path/run` with and without the call of the meter, alternately, on an AMD EPYC VM. The figures are
medians in million packets per CPU second.

| With | 28.6 | 26.4 | 25.0 | 19.1 | 24.5 | 24.0 |
|---|--:|--:|--:|--:|--:|--:|
| Without | 29.4 | 27.3 | 20.2 | 20.8 | 26.8 | 26.1 |

The machine was slow and noisy. The two fastest pairs differ by 1.0 and 1.2 ns per packet (3%), and the median pair by about 2.3 ns
(6%). The benchmark's packets span 6 s, so it has five times the real share of boundary packets, which take a slower branch.

## The interval

It is a Wilson interval whose sample size is the total weight divided by the greatest weight. Kish's effective sample size
would be too optimistic, because the routers whose buffers fill are the ones that shed flows.

Six testbed runs had 24 routers, 20,000 flows per epoch, surges of 5 to 30 times and 10 router faults each. Flows were missing in 113 of
their 150 epochs, up to 47% of one. The interval contained the truth in 149. The miss had a truth of 0.7825 and an upper
limit of 0.7822.

On suvara-realistic.toml the interval contained the truth in all six epochs. In the four that lacked no flow, its lower limit was
0.016 to 0.031 points below 100%.

## Bytes

The divisor needs the bytes that enter just after the epoch. Taking them from the next manifest would delay the figure by an
epoch, so a router delays its upload by the clock error instead.

The first margins (fa07e4b) were a guard interval before the epoch and twice the clock error after it, which allows for
opposite clock offsets at each end. With 4 s epochs, a guard interval of 30 ms and 0.5% of the flows re-entering, the figure
was on average 1.6 and 2.0 points below the truth in two scenarios, and never above it. The target allows 1.35 if 0.5% of the bytes re-enter. Margins that
add up to one guard interval still include every byte that entered in true time. With them (bc06d73) the same
scenarios give 1.0 and 1.5 points. Single epochs range from 0.7 to 5.8. The likely cause is that the re-entering share of bytes varies
with a few large flows, but the testbed does not report that share, so I could not check the target epoch by epoch.

A later run of small-realistic.toml confirmed that cause from its dump. The guard interval is 0.75% of its epochs.

| Epoch | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| Re-entering bytes, in percent | 2.81 | 2.63 | 0.27 | 0.14 | 0.13 | 0.07 |
| Points that the target allows | 3.66 | 3.48 | 1.12 | 0.99 | 0.98 | 0.92 |
| Points below the truth | 2.91 | **3.55** | 0.82 | 0.82 | 0.78 | 0.66 |

The second epoch misses by 0.07 points. A surge begins in it, so its margins probably hold more than their share of its bytes.
Without the path delay in the margin it would pass, but the previous epoch's packets in flight could then hide a real loss.

Merged bytes are counted on a separate thread and added to the report later. Waiting for them would make every report depend on
all shards and on the merge.
At first that left the report's revision unchanged. The independent history check then found two
replicas that differed under one revision in 17 of 5,509 comparisons, and a client that waits for a new revision would never have seen
the figure. The published revision now covers the merged bytes and `is_final`.
