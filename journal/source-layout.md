# Source layout and test machinery

`src/` had 31 sibling directories in one namespace. It now has one directory and namespace per role.

| Question | Options | Choice |
|---|---|---|
| How the build keeps roles apart | An include root of symbolic links per role; link dependencies; a scan of the include lines | The scan. Links would put paths of the build directory into every diagnostic, and link dependencies miss header-only use. |
| Where the API client belongs | `client/`; `common/` | `common/api_client`, because collectors call each other through it. |
| Where fault injection belongs | A third executable; a hidden command | `flowstitch testbed-node`, which gives the production node a `Host` with faults. The testbed is in that executable already. Its routers are therefore larger than real ones, and the memory benchmark uses `flowstitch-router`. |

## What the round cost elsewhere

8ad5df5 and b0b926c ran alternately on one 32-core machine, with the three groups of benchmarks at once on
separate cores. The third run of b0b926c exceeded its 70 s limit while the host was contended, and gave no figures.

| Measure | 0.3.0, three runs | 0.4.0, two runs |
|---|--:|--:|
| Packet path, M packets per CPU s | 49.9, 49.5, 51.0 | 34.0, 33.6 |
| `meter` | 19.3, 19.6, 18.9 | 17.3, 17.9 |
| Ingest and merge, M records per CPU s | 8.3, 7.3, 7.3 | 8.1, 6.3 |
| Stored bytes per flow | 20.9 | 21.6, 21.4 |
| Address search, CPU ms | 37, 36, 41 | 32, 31 |
| Top 10 sources, CPU ms | 150, 141, 190 | 164, 161 |
| Re-solve after a surge, median ms | 20, 19, 19 | 92, 91 |

The former ingest headline of 4 times nfcapd left out the routers' encoding. With it the ratio is 1.4 to 1.7.

Live capture with 16 forwarding cores and all flows owned, in three alternating runs of 8ad5df5 and 0da812d:

| Measure | 0.3.0 | 0.4.0 |
|---|--:|--:|
| Forwarding rate against no capture | 0.40, 0.40, 0.38 | 0.89, 0.91, 0.92 |
| Packets recorded | 98.6%, 99.0%, 98.3% | 99.85%, 99.98%, 100% |
| Process ns per packet | 208, 181, 203 | 79, 77, 70 |
