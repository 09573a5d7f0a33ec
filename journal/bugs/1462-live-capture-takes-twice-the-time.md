# 1462: live capture takes twice the CPU time of 0.6.0

Open. It is a matter of speed, so it has a benchmark instead of a test: `bench/router/live_rate/run --threads 14 alternating-owned`. All packets there enter at an external interface.

| Alternating runs on an idle 32-core Xeon | Million packets/s | Process ns per packet | Packets lost in the rings |
|---|--:|--:|--:|
| 0.6.0, 14 threads, three runs | 6.7 to 7.2 | 91 to 102 | 0 |
| bbd57231, the same | 6.8 to 7.0 | 183 to 188 | 0.09% to 0.24% |
| 0.6.0, 8 threads, one run | 4.4 | 108 | 0 |
| bbd57231, two runs | 3.9, 4.2 | 263, 228 | 0.19%, 0 |

The loss is a `capture_drop` gap, which sets the bound of that router's paths to 0. In a profile, the edge sample takes about a quarter of the process's time, with 10% in `PacketReservoir::count_repeats`, and the live view's two sketches a fifth.

Standby stops while a ring is a quarter full, but those two do not. The same rule for them would blind the alerts just when a flood arrives. They could instead take a random share of the packets, with the inverse weight, while the rings fill,
or run on a thread of their own. Neither was tried.
