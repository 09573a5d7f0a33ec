# Capture with batched delivery, and port counters

## Problem

The filters remembered one arrival per CPU. A NAPI poll runs the ingress hook for a whole list first, so behind NAT rows were
up to 42% too high. Plain TAP and veth interfaces never batch, so no test saw it. Port counts came from the same rings.

## Joining arrivals and departures

| Option | Built | Result |
|---|---|---|
| A record from each hook, joined in the process | Only for changed or delayed packets | Doubles the ring traffic and needs a lookup per packet |
| A table of 2,048 pending arrivals per CPU | Yes | A collision costs only a departure record |
| A time limit on completing a record | No | A stalled virtual CPU breaks it; compare-and-swap needs no assumption |

A late packet used to raise the clock error, which cost all flows. It now gets a translation record.

## Counting ports

| Hook | Why not |
|---|---|
| tc egress | Precedes the queue, so it bills what a shaper drops |
| `net_dev_start_xmit` alone | Counts again what a busy driver returns |
| `net_dev_xmit` alone | The packet may be freed already |
| `netif_receive_skb` for arrivals | Does not run for macvlan, and cannot read paged headers |

These were rejected by reasoning, not measured. We use tc ingress and both transmit tracepoints. At 14 cores they add about 500 ns to a packet that
crosses two named ports, far more than capture itself. Each direction had three hash lookups. Reusing the binding within a timer tick lowered the kernel's time,
capture included, from 655-670 ns to 576-601 ns in three alternating runs. In the profile that remains, the dispatch of the tracepoints takes 0.9% of all samples, the three
programs 0.7%, the hash lookups 0.5% and the probed reads 0.2%. No single item would halve the cost. Keeping the counters in the device's entry would save another lookup, but
they would end with the interface, so it was not built.

## What failed

- A loop over 512 VLAN tags took the verifier 60 to 75 ms per program. Two nested loops that only repeat a global function
  take 4 to 7 ms.
- The compiler cache did not see changes to the embedded objects, hence the digest headers.
- Linux 6.18 forwarded frames with up to 8 priority tags, not with any number as we had assumed.
- The differential test found that a first fragment matched a smaller packet of its flow with identification 0.
- Under emulation it found arrivals that expired before their translated fragments were decided.
- Two of its failures went away once it compared with what was delivered, and allowed a discard to keep its untranslated key.

## Results

299 of 300 seeds passed, batched and unbatched. Seed 267 labeled one delivered packet as discarded: a first fragment of 700 bytes had matched a
whole packet of 700 bytes with identification 0. A fragment now needs a larger arrival, and that seed passes.

A g++ build then failed 43 of 300 batched seeds, because the test counted delivered packets before it waited for the polling thread. With
that fixed, seed 285 gave a flow the size of another flow's packet in 7 of 20 runs: after NAT and fragmentation at an ingress, two flows to one
server with identification 0 looked alike. The matcher now prefers equal ports, and 30 of 30 runs pass. NAT that changes the port kept the
ambiguity, so it first prefers an equal UDP length or equal TCP numbers. Without that rule, the new test swaps two flows' sizes when batched.
In the last run of 300 seeds, only seed 105 failed, unbatched. It has one translation record too many in 8 of 40 runs (5 of 40 before that change),
with right counts at the router. The packet had waited for a neighbor and left on another CPU. The shaper then dropped it on the CPU of its arrival,
which marked the arrival as dropped, so the departure found no partner. The drop program now ignores a waiting packet that has an output
interface, and 30 of 30 runs pass.

## The differential test in CI

CI failed two batched seeds under AddressSanitizer.

**Seed 2** labeled delivered packets as discarded. A pause of 150 ms in the sender reproduced it in 8 of 10 runs: packets had waited for a
neighbor beyond the documented 100 ms. The test wrongly assumed a fast host. It now lets the last records settle, so the first read finds all
departures however late they are. That left 1 failure in 10, which was a defect: of two equal waiting packets, only the later one was checked for
expiry. With both changes, 30 of 30 paused runs pass.

**Seed 8** counted one transmitted packet too few behind a shaper, in 7 of 189 runs. We first suspected tagged aggregates and the recursion guard of
tracing programs; `recursion_misses` was 0. With a queue that drains for 2.5 s, the driver counted 570 frames and the program only 560 to 565 in the
failing runs. The development host's kernel, a modified Linux 7.3, thus does not always run the program for packets that a queue's timer sends.
We do not know why. Debian's 6.1 was exact in 14 of 14 such runs. The comparison with the driver's counter makes more than four such frames a gap.
The test's shaper now refills between packets instead of by its timer. Its assertions are unchanged, but a review called that workload weaker, so
`scripts/test-debian-kernel` keeps the timer, with all eight seeds. The undercount on the modified kernel remains.

Stopping the live tests at random for up to 250 ms found one more dependence on timing, in the test of removed filters: it reused one flow.

**Seed 5** later labeled one delivered packet as discarded, in 1 of 12 unbatched runs on an overloaded host. Pauses alone did not reproduce it in 40 runs; pauses with random moves of the sender
between CPUs did in 2 of 60. A reassembled IPv6 packet loses its identification, so two datagrams of one flow and size look alike. If their records were in different rings, the later departure
could take the earlier arrival, which left none for the earlier departure. Departures are now decided in the order of their times, and 200 of 200 such runs pass.
`DepartureMatcherTest.MatchesEqualDatagramsWhoseRecordsAreInDifferentRings` fails without that.

**The test of SRv6 encapsulation** failed four of five runs under load. An encapsulated packet matched its arrival only within 10 ms, which an emulated, overloaded machine can exceed, as can a wait for a
neighbor. That cause was found by reading; the failure was not reproduced. The limit is now 80 ms (`MatchesAnEncapsulatedPacketThatLeavesAfterSeveralTimerTicks`, which fails without it), and both cases
passed once on Debian's kernel under load.

Linux 7.3 drops a forwarded TCP aggregate with IPv6 destination options as `SKB_BAD_GSO`, unless byte 12 of the options looks like a TCP header
length. Capture rightly labeled the test's packets as discarded. The test now sets that byte.

At 14 cores, three runs recorded every packet. Three runs beside the seeds lost 0.5% to 1.8% to full rings. We suspect that the
reading thread waits for the kernel's RTNL lock when it lists interfaces, but have not measured that.

`shared/tools/measure_batched_rate.py PROGRAM SENDER 14 batched`, with release builds that ran alternately, three times each:

| | Recorded | Process ns per forwarded packet | Rate against no capture |
|---|--:|--:|--:|
| 0.4.0 | 29% to 37% | 220 to 292 | 0.74 to 0.92 |
| da93948 | 100% | 81 to 104 | 0.80 to 0.91 |

Three earlier runs of the new code on a busier host gave 90 to 116 ns and 0.95 to 1.14, so that tool's rate is mostly noise.
`bench/router/live_rate/run` alternates the paths instead. It puts capture 3 to 8 points below empty filters, where the target is 3.
It does not check how many packets nfpcapd lost.

With the fixes above, 300 seeds pass batched and unbatched. The live cluster tests passed once in their other mode, with `BATCHED=1` or `BATCHED=0`.
On Debian's kernel, 103 of 105 live tests passed. The other two send a UDP aggregate, which a TAP interface of Linux 6.1 refuses, so the script omits them.
