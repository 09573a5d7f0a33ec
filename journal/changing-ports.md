# Ports and links that change, without tables

In release 0.6.0, a new port name made a router refuse every revision until it restarted, and a restart with 500 ports took 37 s. Every
router needed a written table, and a backbone link that matched `*,external` went unnoticed.

## Why a start was slow

`strace -T` showed 5 to 10 ms for each `BPF_LINK_CREATE` of a tcx filter, and 17 to 77 ms for each `close`, on a loaded 32-core machine with Linux 7.3. Both wait for an
RCU grace period under the kernel's global network lock, so threads cannot overlap them. A port has three filters. For 1,000 interfaces, `tc -batch` added
the `clsact` qdiscs in 0.07 s (0.28 s if they are up) and 2,000 filters in 0.08 s, and removed the filters in 0.05 s. A first try took 4.6 s, because other programs held that lock.

| Option | Result |
|---|---|
| `clsact` everywhere | Fast, but about 170 ns more per packet ([live capture](live-capture.md)). |
| tcx for 12 interfaces, links first and then the busiest, and `clsact` for the rest (chosen) | A router with up to 12 interfaces is unchanged. Each hook falls back to the other, so an `ingress` qdisc still works from Linux 6.6 on. |
| Pin all tcx links, and replace their programs at a start | Not built. The first start stays slow, and a stopped router leaves its filters. |
| Move to tcx in the background | Not built. Each packet passes both filters for a moment, and the stop stays slow. |

`bench/router/ports/run`, 1,000 ports among 2,000 interfaces, at a load of 40 to 60:

| Step | Start | Stop | Idle share of a core | Of that in the capture thread |
|---|--:|--:|--:|--:|
| The hooks as above, and the port checks on a thread | 0.57 to 0.87 s | 1.13 to 1.27 s | 23% to 34% | 9% to 14% |
| Both listings of the interfaces on threads too, and `RTM_GETADDR` for `getifaddrs`, which lists them again | 0.34 to 0.66 s | 0.92 to 1.17 s | 8% to 23% | 2% to 7% |
| The same without the 1,000 ports | 0.15 to 0.27 s | 0.31 to 0.46 s | 1.5% | 1.4% |

One restart under `perf`, beside another such router that was starting, took 1.96 s. The choice of the 12 is made when a filter is attached, and is not revised as traffic changes.
A scan that a notification causes still lists the interfaces on the capture thread, and attaches filters for 10 ms before the rings are read again.

Hundreds of new interfaces would overflow the default netlink buffer, which is a gap, so its limit is now 64 MiB. [Bug 1361](bugs/1361-counter-map-allocation.md) has the failed allocations.

The packet path is unchanged. In three alternating runs of `bench/router/live_rate/run --threads 1 -- alternating-owned`, at a load of about 100, the process took 437 to 548 ns per packet
before these changes, and 468 to 550 ns with them alone. The cost of `clsact` on the 13th interface was not measured again.

## When a change applies

- **The kernel's counters** switch at once. Replacing a binding is atomic, so each frame counts for exactly one port. The added and the removed port are both stated as counted for the
  whole epoch, because they had no interface for the rest of it. Switching at the epoch's boundary would need a new format of the pinned maps, and would leave a new port unbilled until then.
- **Packets** keep the epoch's port indexes until it ends. The meter's recovery file has one counter per port, and an append-only table would run out after months of changes. At a boundary, no packet is
  waiting anywhere, so the indexes can be assigned anew.
- **A role** that a new map changes applies by each packet's time. Before, the queued packets became a capture drop.
- The programs of the counters are loaded with the first port, because their tracepoints slow all traffic.

## Neighbors from the IGP

The router polls the neighbors ten times per second, and takes them from the first hello on, before a route uses them. A packet that is still labelled external leaves the network and enters
it again, and counts once. `isisd` prints hostnames, which need not be unique, so after each change the router asks for every system id that has one of those names.

An `unmapped_link` gap lowers no bound. As a capture drop it would have voided the router's claims, although the flows are recorded.

`init --update` with a socket retires no router by itself: one that is down, or in an area whose socket was not passed, would look removed.

## The test at full size

`ROUTER_COUNT=20 PORT_COUNT=500 pytest tests/cluster/test_igp_onboarding.py`, with `FLOWSTITCH_PACKAGE`, passes in 113 s. It runs the commands of the package's units, but not systemd, and
`init` opens the socket directly instead of through ssh. It found [bug 1360](bugs/1360-equal-account-keys.md) and [bug 1362](bugs/1362-new-link-is-unassigned.md).

In its first run at that size, the new link had the ring's metric, and two neighboring transit routers reported an `overflow` gap of 434 packets each without a refused flow. That is the sign of a loop, which IS-IS
has while routers reverse their direction. The link's metric now moves only the routes of its two ends.

With that metric from the start, the link gave no gap in any of three runs, one of them at full size. That relies on a grant of standby entries, which cannot reach a closed epoch: a link that first carries
traffic less than the feed's and the controller's delay (about 0.5 s) before an epoch's end should leave an `unassigned` gap in it. With the test's epochs of 4 s that would be one run in eight, so the test
brings the link up with a high metric first, as operators do.

A later check confirmed the loop ([bug 1485](bugs/1485-transient-loop-is-an-overflow.md)) and the late version ([bug 1484](bugs/1484-new-link-at-an-epochs-end.md)). The high metric had also hidden a much more
frequent gap, in the epoch before the link ([bug 1483](bugs/1483-gap-before-a-new-link.md)).

## The idle checks

With 1,000 ports, `perf` puts 40% of the idle time in the two listings of the interfaces per second, 16 points of that in the kernel's IPv6 statistics, and 19% in reading the per-CPU frame counts. The same
code took 6.5% to 22% of a core as the machine's load changed. `RTEXT_FILTER_SKIP_STATS` in the monitor's listing could save about a tenth, which that noise hides, so it was not kept. Sharing one listing, and
`BPF_MAP_LOOKUP_BATCH`, were not tried.
