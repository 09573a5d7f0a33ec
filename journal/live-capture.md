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
