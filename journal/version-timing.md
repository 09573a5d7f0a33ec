# Versions in mid-epoch or on epoch boundaries

A move in mid-epoch makes the new owner record the flows in progress a second time, about 30% of an
epoch's flows in the moved range, in tables that are already filling. A cutover on the epoch boundary
avoids most of that, but lets a surge overflow a table for up to a whole epoch.

`--epoch-boundary-versions` holds each version until one delivery time before the boundary. Both
variants ran on the same events of `suvara.toml` in the model of `bench/controller/control`, at commit 39be418,
before the tuning in [surge-response.md](surge-response.md). Flows shed, as a share of the demands:

| Epoch | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| Mid-epoch | 0 | 0 | 0.55% | 0.09% | 0 | 0 |
| Boundaries only | 0 | 0 | 0.81% | 0.94% | 0.006% | 0 |

On real processes, `small-churn.toml` did not separate them. In one run each, neither missed a flow,
and boundary versions missed fewer bytes: 0.004% against 0.22%. That network has enough headroom for
its surges, so a move in mid-epoch only loses the packets around its cutover.

Mid-epoch versions are the default, because missing flows matter most. The other variant stays behind
its switch for networks with ample budgets, and so that the comparison
can be repeated on other traffic.
