# The kernel's share of capture

## Problem

The targets are 50 ns of CPU time per packet and 0.95 of the forwarding rate. With a ring per CPU, the
filters still took about 250 ns on 28 cores. We did not know which part took the time.

## Method

`bench/router/filter_cost/run` (commit `176380a`, removed since) saturates one veth path and attaches each variant
to it in turn for 30 ms. The machine has 32 Zen 3 cores and Linux 6.18, with safe returns. Forwarding
alone takes 3,200 to 3,500 ns there, so a rate of 0.95 allows about 170 ns.

The table has the median extra nanoseconds per packet on 28 cores, in two series of three runs. Series A preceded
the port comparison and the tracepoint. The host was overloaded during its first two runs. The last run of series B
contradicts itself, so we take it for noise.

| Variant | Series A | Series B |
|---|---|---|
| Empty filters on another interface, which only enables the hooks | 34, 76, 52 | 47, 48, 90 |
| One empty filter | 98, 157, 109 | 99, 100, 140 |
| Two empty filters | 249, 212, 212 | 207, 185, 171 |
| Two filters that only look up their ring | 294, 257, 241 | 232, 225, 382 |
| Records of 48 bytes | 328, 309, 308 | 294, 296, 380 |
| Records of 24 bytes | 259, 347, 314 | 318, 302, 326 |
| The same, and no reader touches the ring | 311, 339, 319 | |
| The same as 24 bytes, with stores that claim the next cache lines early | 318, 355, 314 | |
| A clock reading for each packet instead of each 16th | 396, 401, 415 | |
| A clock reading for each 64th packet | 320, 379, 305 | |
| Records of 24 bytes and the drop tracepoint (chosen) | | 439, 418, 585 |
| One hook: the egress filter writes the record | | 173, 173, 324 |
| One hook and the drop tracepoint | | 289, 239, 322 |

## Conclusions

- The roofline of two hooks is about 200 ns, or a rate of 0.94. One empty hook takes twice the CPU target. Neither
  target can be met here by two tc filters, whatever they do.
- The ring lookups take about 30 ns, and the other instructions about 75. The filters compute no hash.
- I expected cache misses on the ring to explain why 28 cores are slower than one. They do not: neither an
  absent reader nor half the bytes changed the time. A per-CPU flow cache would only save such writes, so it was not built.
- The clock would take 100 ns. Sharing a reading among 16 packets already removes nearly all of that.
- One hook reaches 0.95, but sees no discards, and neither the key nor the size with which a packet arrived. A tracepoint
  would restore only the discards, and gives back most of the gain in this benchmark. We kept two hooks.

## The drop tracepoint

The egress filter runs before the qdisc and the driver, so a packet that those dropped counted as forwarded. A blackholed
packet had to wait in the departure matcher, and the reader kept only 30% to 36% of a blackholed flood of 9 million packets/s.

A program on `kfree_skb` now marks the CPU's last record if that packet is dropped. It only relabels an arrival, so
it can never count a packet twice, which was the earlier objection to the tracepoint. The same flood is now read in full.
Drivers can also free sent packets through this tracepoint, so an output drop needs a specific reason or a link that is down.

It costs about 120 ns for each packet that the host drops. A router drops few packets, but the benchmark's sink is on the
same host and drops all. The alternating benchmark charges that to both paths, like the 50 ns for enabling the hooks, and
shows a rate of 0.92 to 0.94. Against a host without any router process, one run gave 0.86.

## Linux 6.1

Its verifier refused the first version of the compact records. Clang had spilled a ring offset before checking it, and that
verifier does not carry the bound to the stack. The check is now inline assembly.
