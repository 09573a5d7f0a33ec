# Capturing forwarded traffic

## Problem

The sampler needs each forwarded packet's headers and both of its interfaces. Billing needs wire
counts, but with GRO the kernel forwards up to 64 KiB of a TCP flow as one packet. A report must not
claim coverage for time in which capture was not working.

## Options

Only the last was built; the others were rejected from their interfaces.

| Hook | Both interfaces | Segment size | Cost |
|---|---|---|---|
| `AF_PACKET` ring | No | Yes | |
| NFLOG in the forward chain | Yes | No, so GRO must be off | A firewall reload can remove the rule. |
| tc egress eBPF filter | Yes | Yes | clang becomes a build dependency; one filter per interface. |

The filter is the only one that gives exact counts on a router with default settings.

Forwarding 200,000 packets of 100 bytes from a TAP interface to a veth, three times each way on a
loaded 2-core machine, took 4.4 to 5.5 µs of CPU per packet without the filter and 5.5 to 5.9 µs with
it. The paired differences were 1.2, 0.4 and 0.5 µs. Reading the ring took 87 to 99 ns per packet.
Linux forwarding limits the rate long before the reader does.

## Decisions

- **Unlisted interfaces are loss, not external.** Treating them as external is convenient, but a
  forgotten backbone interface would make one packet look like two that left and entered the network.
  Merge would add the two records. Filtering only the listed interfaces would hide the traffic.
- **Netlink notifications drive the filter checks.** A periodic check would hold back the watermark,
  and with it each version change, by its period, and would miss an interface that came and went while
  the process was paused. The watermark trails by 10 ms, which is an assumed bound on the delay of a
  notification. A scan each second is the fallback.
- **The `ingress` qdisc accepts an egress filter** without an error and puts it on its ingress side.
  After attaching, the router checks that its program is not visible there.
- **Aggregates with unknown headers are loss.** For VXLAN, the headers do not show whether the outer
  UDP payload or the inner TCP stream will be divided, and one of the guesses overcounts.

The sections above describe the egress filter of releases 0.1.0 to 0.3.0. It had two problems: all
CPUs shared one ring and its lock, and it saw neither discarded packets nor what a packet had been
before the router fragmented or encapsulated it.

## Discards: one record per arrival

| Option | Built | Result |
|---|---|---|
| A program on the `kfree_skb` tracepoint | No | It also fires for packets that the egress filter has counted, such as queue drops and drops behind a veth, and not for delivered ones. Telling them apart needs drop reasons, which differ between kernels. |
| An ingress filter writes the record and the egress filter completes it | Yes | A packet cannot be both forwarded and discarded. VRFs, the router's own fragmentation and multicast copies need no special case. |

The second option infers a discard from a timeout. A packet that waits more than 100 ms for ARP is
labeled as discarded although it leaves. If it leaves for a router, the delay is reported as a clock
error, which widens merge's guard. That cannot reach a manifest that has already been closed.

A transit router cannot tell a later fragment from outside from one that was made inside. We considered
attributing later fragments to the first one's flow through a cache. That changes the rows of 0.3.0,
counts twice during an upgrade, and is wrong whenever a first fragment is lost. So the path of a later
fragment ends at its ingress. The price: behind a router that fragments, a flow has only the bytes of
its first fragments (243,120 and 257,904 of 270,000 bytes in two test runs with different plans).

A transit router cannot recognize a tunnel between two other routers either, so the controllers
distribute the addresses of routers that have tunnels.

UDP fragmentation offload differs from UDP segmentation only in `gso_type`. Reading that field needs
BTF and a GPL-compatible license string in the eBPF object.

All 29 live source tests passed on Debian's 6.1.0-61 under QEMU (`scripts/test-debian-kernel`), with
VRF, SRv6, MPLS, VLANs on bonds and the unit's three capabilities. That run preceded tcx. The test
program then died in a later suite with an illegal instruction, probably POPCNT, which QEMU's default
CPU lacks; the script now asks for `-cpu max`.

## Rate: a ring per CPU

`bench/router/live_rate/run`, 32 EPYC cores, Linux 6.18, a quarter of the flows owned, three runs.
Times are ns per packet. Rows 2 and 3 ran alternately, and so did rows 1 and 4.

| Design | Kernel, 1 core | Kernel, 28 cores | Process, 28 cores | Rate against no capture, 28 cores |
|---|--:|--:|--:|--:|
| One shared ring (0.3.0) | 344 to 465 | 10,267 to 14,027 | 181 to 189 | 0.21 to 0.25 |
| A ring per CPU, clsact | 320 to 365 | 433 to 481 | 48 to 51 | 0.88 to 0.89 |
| The same with SipHash selection in the filter (commit 7052f8c) | 356 to 413 | 441 to 457 | 21 to 24 | 0.88 to 0.89 |
| A ring per CPU, tcx (chosen) | 148 to 186 | 248 to 275 | 48 to 55 | 0.93 |

Selection in the filter saves 27 of 500 ns and does not raise the forwarding rate. The experiment had
no range table and no sketch, so a whole one would save less, and it would change the stored hash.

We had guessed 35 ns for the kernel's part, and were wrong by a factor of ten. Filters that only return
showed why. On a 2-core machine with retpolines and safe returns, where forwarding takes 4,400 ns, the
medians of 500 alternating batches in two runs were:

| Two filters | Empty | Real |
|---|--:|--:|
| clsact | 397 and 410 | 506 and 508 |
| tcx | 206 and 207 | 315 and 332 |

So the roofline of any design with two hooks is a rate of about 0.955 there, and the hooks alone cost
four times the target of 50 ns. One empty clsact hook took 227 to 252 ns. XDP was not tried.

The reader's profile at 28 cores is flat: 23% reading the rings, 13% parsing, and no other function
above 9%. A router that owns all flows still drops up to 0.24% at 7 to 8 million packets/s, and 3.5%
of a flood of one-packet flows. One flow at that rate loses nothing, so we suspect the work at an
epoch's end and shedding, not the rings. A ring holds 75 ms of this traffic. [epoch-end.md](epoch-end.md)
and [filter-cost.md](filter-cost.md) continue from here.

## Link events on FRR

`bench/router/link_events/run`: three routers, five link events in each 60 s epoch, five clusters of
five epochs for each row, on an overloaded 32-core machine.

| Feed | Epochs with `min_coverage` 1 | Missing or overcounted flows | Worst loss of a customer's bytes |
|---|--:|--:|--:|
| Running | 20 of 25 | 0 | 0.52% |
| Stopped | 23 of 25 | 0 | 0.57% |

The other seven epochs had a `link_loss` gap of 1 to 24 packets, presumably sent into the link as it
failed. The egress filter runs before the driver and counts those as forwarded. Reading the carrier
state in the filter might turn some of them into discards; the [drop tracepoint](filter-cost.md#the-drop-tracepoint)
now does that instead.
