# The bug fixes against 0.5.0

Release builds of 0.5.0 (`f7a450d`) and `86f0733` ran alternately, three times each, on one otherwise idle 32-core AMD EPYC VM. The command was
`tools/measure_scenario.py` with the first four epochs of `suvara.toml`, at three times the speed. No run had a violation, and the replay lagged by at most 0.42 s.

| Measure | 0.5.0 | `86f0733` |
|---|---|---|
| Flows missing from the worst epoch, % | 0.18, 0.26, 0.27 | 0.091, 0.17, 0.088 |
| Bytes missing, % | 0.33, 0.24, 0.31 | 0.24, 0.32, 0.23 |
| Longest report delay, s | 1.80, 1.55, 1.55 | 1.54, 1.63, 1.56 |
| Longest delay until a query is answered, s | 4.53, 3.37, 3.41 | 3.42, 3.96, 3.29 |
| Routers, CPU s | 281, 270, 267 | **309, 319, 288** |
| Collectors, CPU s | 342, 311, 300 | 322, 332, 305 |
| Controllers, CPU s | 71, 70, 72 | 73, 73, 67 |
| All processes before the oracle's check, CPU s | 849, 800, 781 | 859, 887, 808 |

The fixes cost the routers 14% more CPU time in the median, and all processes 7%. The report delay is unchanged. Fewer flows were missing in each pair of runs, but that figure varies
tenfold between runs of one build. This scenario has no router fault and no live capture, so it shows neither what fewer fences cost nor the cost of the kernel programs.

# Release 0.5.0 against 0.4.0 and 0.3.0

Release builds of 0.3.0 (`8ad5df5`), 0.4.0 (`fb3e792`) and 0.5.0 (`6f80414`) ran in turn, three times each, on one otherwise idle 32-core AMD EPYC VM.
Two later commits, which change the computation of reports, were not timed. Every cell lists the three runs in order.

## Suvara at three times the speed

`tools/measure_scenario.py ../shared/data/scenarios/suvara.toml --program PROGRAM` divides all times by three, and keeps the 12 million flows per epoch.
No run had a violation, and the replay lagged by at most 0.36 s.

| Measure | 0.3.0 | 0.4.0 | 0.5.0 |
|---|---|---|---|
| Flows missing from the worst epoch, % | 0.069, 0.008, 0.039 | 0.20, 0.041, 0.072 | **0.094, 0.88, 0.72** |
| Bytes missing, % | 0.18, 0.16, 0.14 | 0.16, 0.17, 0.17 | **0.23, 0.21, 0.26** |
| Least `min_listed_coverage` | not reported | 0.85, 0.75, 0.84 | 0.86, 0.87, 0.88 |
| Least `min_coverage` | not reported | 0.85, 0.68, 0.67 | 0.67, 0.74, 0.70 |
| `extra_record_share` of the worst epoch | not reported | 0.24, 0.27, 0.23 | 0.24, 0.04, 0.05 |
| Longest report delay, s | 1.13, 0.92, 0.93 | 1.46, 1.49, 1.47 | 1.68, 1.48, 1.49 |
| Longest delay until a query is answered, s | 2.60, 2.00, 2.24 | 2.75, 2.74, 2.89 | 3.38, 2.20, 2.85 |
| Routers, CPU s | 248, 236, 229 | 344, 354, 332 | 374, 351, 370 |
| Collectors, CPU s | 122, 97, 103 | 170, 178, 175 | **493, 398, 451** |
| Controllers, CPU s | 75, 72, 70 | 90, 91, 83 | 94, 90, 99 |
| Replay, CPU s | 171, 161, 164 | 192, 191, 185 | 190, 196, 207 |
| All processes before the oracle's check, CPU s | 634, 582, 584 | 813, 832, 789 | **1,168, 1,052, 1,142** |
| A collector's peak anonymous MiB | 882, 948, 1,032 | 693, 706, 717 | 1,116, 872, 936 |
| A controller's peak anonymous MiB | 126, 131, 110 | 123, 138, 123 | 233, 230, 215 |

**The main number is worse**: in the median, 0.5.0 misses ten times as many flows as 0.4.0, for a worst listed path that is 0.03 better. The worst epoch
was always the third, which has a surge. The two bad runs had few extra records in it, which suggests that the controller moved few ranges
during the surge. The cause has not been traced, and epochs of 60 s were not compared.

Six more runs of the first four epochs listed their versions. The surge begins at 50 s, and the epoch ends at 60 s. The worst run, which missed 107,814 flows,
had no version for load until the boundary decision at 56.7 s. All others had one by 51.0 s. Commit 2766a55 made such a decision take effect at once.
It missed 28,559, 78,156 and 8,192 flows against 107,814, 25,833 and 14,902, which is no clear gain, so it was removed. The open question is why the search
sometimes publishes nothing in the surge's first six seconds.

**The CPU target is missed.** It was at most 0.3.0's time. The median is 1.96 times that, against 1.39 for 0.4.0. Collectors cause 84% of the increase since 0.4.0.
They now build indexes and rollups for every epoch, but no profile has confirmed that as the cause.

## Queries

`bench/collector/query/run --repeats 15` ran on four cores after each replay. It queries one epoch of 5 million flows, so it does not show what the
indexes gain over long periods. Each figure is the median within a run.

| Measure | 0.4.0 | 0.5.0 |
|---|---|---|
| Address search, CPU ms | 30.0, 27.2, 28.6 | **40.8, 32.6, 32.8** |
| Address search, wall ms | 24.3, 22.4, 24.4 | 30.9, 22.6, 23.6 |
| Top 10 sources, CPU ms | 153, 151, 145 | 171, 133, 160 |
| Top 10 sources, wall ms | 61.5, 61.3, 61.2 | 67.3, 53.1, 61.5 |

# Release 0.4.0 against 0.3.0

## Problem

Release 0.4.0 replaced the controller, the merge rules and live capture. What did that gain, and what did it cost elsewhere?

Release builds of 0.3.0 (`8ad5df5`) and 0.4.0 (`7ad1798`) ran alternately, three times each, in two series. Each series had its
own 32-core AMD EPYC VM. Every cell lists the three runs in order. In the second series, the host withheld 541 to 1,184
CPU seconds from runs 1 and 2 of 0.3.0 and from run 1 of 0.4.0, and at most 12 from the others. **Only its third pair
of runs compares times fairly.**

## Missing flows

`flowstitch testbed SCENARIO --no-demands --output DIRECTORY`. Both releases counted the same number of true flows, and no run had a violation.

| Scenario | Release | Flows missing from the worst epoch, % | Bytes missing, % |
|---|---|---|---|
| `small-churn.toml` (first series) | 0.3.0 | 0, 0, 0 | 0.48, 0.44, 0.35 |
| | 0.4.0 | 0, 0, 0 | 0.25, 0.25, 0.26 |
| `rings.toml`, scaled (second series) | 0.3.0 | 12.56, 12.60, 12.55 | 9.05, 8.72, 9.36 |
| | 0.4.0 | 0.97, 0.82, 0.77 | 2.65, 2.87, 2.59 |
| `suvara.toml`, scaled (second series) | 0.3.0 | 0.14, 0.14, 0.12 | 0.32, 0.28, 0.51 |
| | 0.4.0 | **0.35, 0.20, 0.27** | 0.24, 0.25, 0.31 |

The two large scenarios last six minutes each, so they ran side by side with times, flows and budgets divided by six:

```sh
awk -F, -v OFS=, 'NR>1{t+=$3; $3=int(t/6)-u; u+=$3} NR==1||$3>0' demands.csv
awk '$1~/^(at|duration|epoch_seconds|record_budget)$/{$3/=6}
  $1=="assignment_delay_seconds"{$0=$1" = [0.167, 1.333]"}
  {sub(/\.\.\/instances\/[a-z-]*\//,"")} 1' rings.toml
```

Planning time and clock skew do not shrink with the epoch, and load estimates become noisier. The scaled scenarios are harder: the manual of 0.3.0
gives 2.03% for full-size rings (measured with 0.2.0) and 0.030% for Suvara. The ratios above therefore need not hold with 60 s epochs,
which were not compared. These scenarios have no detours, loops or discards, because 0.3.0 cannot replay them.

On scaled Suvara, **0.4.0 misses more flows in every run**, mostly in the third epoch. The cause has not been traced.

| Cost in those runs | Rings, 0.3.0 | Rings, 0.4.0 | Suvara, 0.3.0 | Suvara, 0.4.0 |
|---|---|---|---|---|
| Routers, CPU s | 108, 93, 54 | 170, 93, 100 | 175, 161, 111 | 278, 153, 173 |
| Collectors, CPU s | 31, 23, 16 | 75, 54, 56 | 62, 43, 40 | 64, 44, 50 |
| Controllers, CPU s | 21, 22, 18 | 41, 41, 44 | 63, 68, 60 | 80, 77, 86 |
| A collector's peak anonymous MiB | 235, 221, 177 | 337, 296, 269 | 487, 464, 583 | 309, 274, 306 |
| Versions | 22, 23, 22 | 56, 54, 45 | 38, 40, 44 | 33, 34, 36 |
| Longest report delay, s | 1.61, 1.36, 0.37 | 2.27, 1.00, 1.06 | 2.14, 1.52, 0.52 | 2.66, 0.99, 1.03 |
| Longest replay lag, s | 0.34, 0.18, 0.01 | 1.11, 0.11, 0.21 | 0.32, 0.18, 0.17 | 0.85, 0.09, 0.15 |
| Largest `extra_record_share` | not reported | 0.53, 0.64, 0.57 | not reported | 0.20, 0.20, 0.22 |

## Live capture

`unshare -n python3 ../shared/tools/measure_live_rate.py $PWD/build/flowstitch $PWD/build/send_flows 16`, alone on the first VM, with Linux 6.18.

| Measure | 0.3.0 | 0.4.0 |
|---|---|---|
| Million packets/s without capture | 5.26, 5.07, 4.96 | 5.59, 4.54, 5.62 |
| Million packets/s with capture | 2.33, 2.07, 1.89 | 4.94, 3.85, 5.12 |
| Ratio | 0.44, 0.41, 0.38 | 0.88, 0.85, 0.91 |
| Packets recorded, % | 98.4, 98.2, 96.0 | 100, 100, 100 |
| Process ns per packet | 192, 210, 217 | 75, 102, 76 |

Capture costs 9% to 15% of the forwarding rate here. The sizing advice said 5% to 8%, and was corrected.

## Queries and ingest

`bench/collector/query/run --repeats 15`, then `bench/collector/ingest/run --repeats 3` (`bench/query` and `bench/ingest` in 0.3.0),
on four cores of the second VM. Each figure is the median within a run.

| Measure | 0.3.0 | 0.4.0 |
|---|---|---|
| Address search, CPU ms | 41.6, 43.9, 23.5 | 43.8, 36.4, 34.9 |
| Address search, wall ms | 37.2, 40.7, 19.7 | 44.4, 30.5, 28.4 |
| Top 10 sources, CPU ms | 175, 179, 103 | 221, 191, 169 |
| Top 10 sources, wall ms | 79, 78, 45 | 134, 80, 70 |
| Ingest and merge, million records per CPU s | 6.35, 6.03, 10.57 | 5.07, 6.51, 7.36 |
| The same with the routers' sorting and compression | not reported | 2.23, 2.89, 2.91 |
| Stored bytes per flow | 20.85, 20.84, 20.84 | 21.35, 21.35, 21.35 |

The ranges of the times overlap, so they prove no difference. But **0.4.0 is probably slower**: in the third pair, the search took 1.5 times
the CPU time, the top sources 1.6 times, and ingest 1.4 times. A series on an idle host would decide it.

## A failed attempt

The first series ran the query benchmark (`--peer lz4`) and the ingest benchmark at once on separate cores, beside `small-churn.toml`. Both
use the same fixed ports, so seven of those twelve runs failed. The one complete ingest run, of 0.3.0, gave 8.14 million records per CPU second.
In the complete query runs, the top sources were 11.7 times as fast as nfdump with 0.3.0, and 8.0 to 9.0 times with 0.4.0:

| CPU ms, with nfdump's in parentheses | 0.3.0, run 2 | 0.4.0 |
|---|---|---|
| Address search | 33.5 (837) | 28.5 (563), 40.5 (878), 28.9 (674) |
| Top 10 sources | 151 (1,774) | 158 (1,363), 217 (1,732), 142 (1,285) |
