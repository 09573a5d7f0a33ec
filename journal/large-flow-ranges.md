# Missing bytes, and owners for a plan's gaps

## Problem

With every table full, the design target missed 22% of the flows and 8.3% to 11.2% of the bytes. `bench/controller/control` now sends true packet lengths, and tells for each missing packet whether its
path had no claim, only evicted ones, or a shed one. A hierarchy of 100 routers with the same ratios (`--flows 740000 --budget 6000 --skew 0.3 --packets-per-flow 2`) missed 21.8% and 11.3%.

| Cause | Flows, % | Bytes, % |
|---|--:|--:|
| No claim | 7.4 | 6.5 |
| Evicted ranges | 14.4 | 4.8 |
| Shed at random | 0.0 | 0.0 |

I had expected shedding. But the controller moves ranges in every epoch, so a full table always had gained ranges to evict, although their former owners had erased them.

## Options

The planner's long solves were cut to 1 s. Router variants replayed one run's versions, so their differences are exact. Cells are means of three epochs: % of flows, % of bytes, worst path.

| Variant | All tables full | The same with skew 1 | Hierarchy, 8 packets per flow | Mesh |
|---|--:|--:|--:|--:|
| Before | 21.7, 11.3, 0.50 | 19.9, 10.9, 0.33 | 9.3, 2.5, 0.44 | 17.1, 8.0, 0.15 |
| Replayed, sampling long packets once per 1,500 bytes | 21.7, 11.2, 0.51 | 19.9, 10.8, 0.33 | 9.3, 2.5, 0.44 | 17.1, 8.0, 0.15 |
| Replayed, without evicting gained ranges | 21.2, 10.9, 0.58 | 19.5, 10.6, 0.38 | 9.0, 2.5, 0.44 | 17.3, 8.0, 0.14 |
| A new run of that, with large flow ranges (chosen) | 21.1, 7.2, 0.61 | 19.7, 7.0, 0.44 | 9.2, 0.8, 0.48 | 18.4, 2.6, 0.12 |
| That run replayed without them | 21.0, 10.6, 0.61 | 19.7, 10.3, 0.45 | 9.0, 2.2, 0.48 | 18.1, 7.6, 0.16 |

- **Large flow ranges cost 0.04 to 0.24 points of flows,** and 0.04 of the mesh's worst path. Their records take slots for which the planner leaves no room.
- **A third of the bytes is the floor at two packets per flow,** because that much lies in small flows by the generator's sizes. This is why the faster sampling gained nothing, and why 7% is near the limit there.
- **Four rounds of filling** gave 7.5, 7.2, 0.8 and 3.0% of the bytes, so one round stays. It is three passes over the paths for each version with a gap.
- **Rings and the dense network gained little:** 2.0% to 1.9% and 4.2% to 3.6%, with four rounds. Their gaps lie on paths whose every context shares another path with an owner. Promise 1 forbids more.
- **Evicting gained ranges still pays in a surge,** where the former owner has room: 0.50% against 0.87% on one hierarchy. It now stops only under a lasting overload with standby.

On real processes, a hierarchy of 30 routers with two faults missed 25.3% of its worst epoch and 2.9% of the bytes, against 25.0% and 8.0% before.

## Design

The ranges have no claim, so reports, fences and the planner ignore them. Standby usually holds the same hashes. Taking them out of standby would have lost the grants that close gaps, so an entry becomes a record when the
table gives it up, with all of its packets. Its version is the one in force at its first packet. That needs no check of former routes.

At first a stopping router also kept those entries, after it had counted its records for the stop record. The simulation found the exceeded budget.

## Against release 0.6.0

400 routers, 2 million flows in each of three 20 s epochs, six link changes and three surges, seed 28311, from the generator of 0.6.0. Both networks ran at once, three times alternately on 32 cores, and kept all promises.

| | 0.6.0 | Now |
|---|--:|--:|
| Skew 1.2 and 12,000 records: flows missing from the worst epoch | 6.9% to 7.4% | 5.0% to 5.2% |
| From the third epoch | 4.0% to 5.0% | 4.6% to 4.7% |
| Bytes missing | 1.0% to 2.1% | 0.37% to 0.39% |
| Worst steady path, epochs 2 and 3 | 0.46 to 0.76 | 0.24 to 0.51 |
| Routers' CPU seconds | 180 to 208 | 347 to 384 |
| Skew 0.8 and 14,000 records, which miss at most 0.01%: routers' CPU seconds | 155 to 177 | 261 to 288 |

**The worst path was lower than with 0.6.0.** In the model, large flow ranges cost at most 0.04 of it, and standby 0.1 to 0.2. The cause was [a bug in the repairs' objective](repairs-and-the-worst-path.md), since fixed.
The routers' time includes the edge sample.
