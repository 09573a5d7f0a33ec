# The baseline

The tag `baseline` is commit `2b36fb9`: the first version with the whole architecture and the benchmark
commands, before any tuning. docs/performance.md compares the current version with it.

`flowstitch testbed suvara.toml` at that commit ran 400 router processes for six epochs, on a 32-core VM
that other runs were also using, with the stores in memory-backed files. No promise was broken, 48
versions were published, and the replay lagged by at most 0.87 s.

| Epoch | True flows | Recorded | Ingress only | Report delay | Query delay |
|--:|--:|--:|--:|--:|--:|
| 1 | 11,996,227 | 100% | 91.27% | 2.05 s | 2.63 s |
| 2 | 12,091,768 | 100% | 90.50% | 1.26 s | 1.80 s |
| 3 | 12,583,527 | 99.33% | 86.96% | 1.07 s | 1.73 s |
| 4 | 12,642,705 | 99.85% | 86.70% | 1.28 s | 2.01 s |
| 5 | 12,316,829 | 100% | 88.99% | 0.91 s | 1.36 s |
| 6 | 11,992,692 | 100% | 91.27% | 0.76 s | 1.15 s |

The worst epoch missed 0.6662% of its flows and the run 0.1697% of its bytes, against targets of 0.01%
and 0.1%. Both lossy epochs lie in the surge of one ingress router.
