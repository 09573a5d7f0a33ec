# The main job at full size

## Starting point: release 0.6.0

1,000 routers, 165 million flows of two packets per epoch, 74 route changes and six threefold surges in seven epochs. Four shards ran on twelve hosts
and the routers on 24, each with 8 cores, in three sites 80 ms apart, over a tunnelled network. No oracle ran. Each epoch saved 126 to 129 million records,
830 to 870 MB per replica. Times are seconds after the end of a typical epoch, and of one 4 s before whose end one site's servers were cut off.

| Phase | Half | 90% | Last | One site cut off: half, 90%, last |
|---|--:|--:|--:|--:|
| A router has encoded and spooled its table | 0.6 | 1.1 | 2.6 | 0.6, 1.1, 2.3 |
| Its batches have two acknowledgements | 2.4 | 2.9 | 4.6 | 5.6, 7.1, 14.3 |
| A replica has written 97% of the epoch | 3.2 | 4.2 | 7.4 | 6.9, 7.9, 7.9 |
| It has finished merging, repeats included | 8.9 | 12.7 | 17.8 | 25.8, 28.2, 37.1 |
| It has its first report | 12.6 | 16.8 | 21.1 | 18.3, 31.3, 31.3 |
| A client has the complete report; the total of all flows | 13.1; 13.7 | | | 27.3; 28.7 |

The limit is about 2.5 s: 0.15 s to encode the first batch, 2.1 s to receive 870 MB at the 420 MB/s that these hosts sustained, and three round trips.
A link event got its version after 15 s in the median. By the report's estimate, 23% to 26% of the flows were missing.

## Questions for a cluster

1. Do the testbed's commands for several hosts work with real host names, clocks and round trips? Four small hosts answer that.
2. Do all five promises hold at the design target, and where does an epoch's close spend its time once the report and the controller are redesigned?
   The routers' tables and encoders alone exceed one machine of 32 cores, so this needs the 36 hosts above.
3. With streamed uploads and a merge on arrival, how far is the close from what plain TCP needs on the same hosts, when every table is full? Are a flood's bystanders spared
   there, and how soon does `watch` alert with 1,000 routers? The same 36 hosts answer that.
4. What breaks first at the next target, and does the credits' window limit the upload over new connections and with a site cut off? Whether a replica copes with
   twice the records, and the leader with four times the pairs, needs the full flow scale: 24 collectors and 54 hosts of routers, for three epochs. The replay lagged there, so two repeats had 72.
5. What does a replica of the next target spend its CPU time on? One shard with an eighth of the flows gives it the same records and manifests, on 18 hosts.
6. Does anything depend on routers sharing a host? 400 routers on 102 hosts of one core, with three collectors, answer that.

## The report and the controller redesigned

`bench/collector/multiple_hosts/run DIRECTORY prepare --hosts hosts.csv --epochs 6 --seed SEED --skew 1 --flows-per-router 165000 --partition-epoch 4 --prepare-option=--external-partitions` wrote each
run: a hierarchy with bursts and drift, about 173 link events (a change and its end are two) and six threefold surges. One site's servers were cut off for 40 s, from 4 s
before the end of epoch 4. Epoch 6 had 30 s of a flood of 1 million flows/s from all ingresses. The oracle checked one flow in 64. This is another network than that of the
starting point, with about a fifth fewer records, so the two are not a controlled comparison. Each run cost about 45 core-hours, and had other hosts.

| Run | Commit | Seed | Verdict | Client's report: without a fault; with the cut | Version sent after its detection: median, worst | Missing, epochs 1 to 5 |
|---|---|--:|---|--:|--:|--:|
| 1 | 03ef2c0a, with the first additive report | 12084 | None: the observer's result was not fetched | 4.5 to 5.8 s; 8.7 s | 1 to 9 s; 30 s | 36% to 44% |
| 2 | dbf43c9a, with the parallel planner and the new controller | 12084 | All five promises held | 3.7 to 5.0 s; 6.2 s | 0.86 s, 5.4 s | 35% to 37% |
| 3 | 59401f70 | 26491, drawn last | All five promises held | 5.2 to 7.2 s; 10.1 s | 1.13 s, 5.1 s | 39% to 40% |

In run 1, three collectors filled their 8 GiB disks, because the default size limit left less than one epoch free. It now leaves two. In run 3, two controllers were
restarted in the first seconds, so that the leader was in the site that was cut off.

### Where the time went

Seconds after the epoch's end, when half, 90% and all of the nodes had finished. In epoch 4, the four collectors that were cut off finish after their return.

| Phase | Run 3, epoch 3 | Run 3, epoch 4 | Run 2, epoch 3 | Run 2, epoch 4 |
|---|--:|--:|--:|--:|
| Encoded | 0.5, 0.7, 1.2 | 0.5, 0.6, 1.4 | 0.5, 0.6, 1.2 | 0.5, 0.5, 1.1 |
| Saved | 2.7, 3.6, 4.2 | 3.8, 4.6, 8.8 | 1.6, 1.9, 3.0 | 2.4, 2.6, 4.8 |
| Merged, repeats included | 6.8, 10.1, 12.7 | 11.8, 47.8, 49.5 | 5.4, 6.5, 6.6 | 6.9, 43.0, 46.5 |
| Reported | 5.6, 8.0, 8.9 | 10.9, 45.7, 46.6 | 5.5, 6.1, 6.2 | 6.8, 42.1, 45.6 |
| A client's complete report; its first search | 5.2; 8.4 | 10.1; 14.2 | 4.4; 6.0 | 6.2; 6.9 |

**The limit is about 2.0 s:** 0.15 s to encode the first batch, 690 MB per replica at 420 MB/s, and three round trips. That rate is the starting point's; plain TCP was not
measured again. The report at 90% of the collectors is three to four times the limit.

| Run 3, epoch 3 | Hosts | Computing | Replay, other roles | Sending, kernel | On disk | Withheld by the hypervisor | Waiting | For |
|---|---|--:|--:|--:|--:|--:|--:|---|
| Until 90% were encoded, at 0.7 s | Routers | 68% | 12% | 7% | 0% | 9% | 4% | Nothing: 42 routers share 8 cores |
| Until 90% were saved, at 3.6 s | Routers | 15% | 18% | 5% | 0% | 11% | 51% | Acknowledgements |
| | Collectors | 24% | 2% | 11% | 2% | 19% | 42% | Batches, at 173 MB/s |
| Until the last was saved, at 4.2 s | Collectors | 30% | 3% | 5% | 0% | 12% | 50% | The last routers |
| Until 90% had reported, at 8.0 s | Collectors | 64% | 2% | 2% | 0% | 8% | 23% | Nothing; the early ones had finished |

- **The merge is now the last phase.** It begins only when the uploads end, and shares the cores with the report. A replica used 38 CPU seconds from the epoch's end to the
  last merge (25 in run 2), and 83 per epoch in all, with indexing. Merging while batches arrive is the next step.
- **The upload leaves the hosts half idle.** Its window needs several round trips per table. Run 3 received at half the rate of run 2, and the hypervisor withheld twice as much.
- **The last encoder and the last merge were slower machines,** with 31% and 22% of their cores withheld. The last reporter shared its host with the leader. The last router to be saved
  was on a host that mostly waited; why is still unknown. With the site cut off, it ended 4.2 s after the 90%, and the report waits for it.
- **A version** took 0.69 s to solve and 0.44 s to commit and save, in the median. From the link event itself, with the feed's delay, it took 2.5 s, and 9.0 s at worst.
- **After the cut,** a new leader resent the active versions within 3.0 s, but its first own version took about 6.8 s. Its first search alone took 2.6 s.
- **The testbed** started within 14 s, lagged by up to 4.5 s on the slowest host, and had its verdict 86 s after the last epoch.

### The missing flows are mostly the network's

These runs saved 101 to 114 million records, not the 150 million that the tables hold. The generator's skew concentrates the flows on a few hundred routers, and the others' tables
lie on no path that needs them. For the network of run 2, `plan` bounds the total at 79%, and reaches 64%, or 66% with `--min-coverage-cap 0` and 64% with `--allow-overlap`.
The cluster held 63% to 65%, and recording only at the ingress would hold 57%. But its worst listed path had 0 to 0.18, against the plan's 0.35.

### Suvara's size

400 routers, 6 million flows and 60,000 records per router in each of three 30 s epochs, eight link changes and three surges, seed 2094, without the traffic keys that 0.6.0 lacks.
Three alternating runs on 32 idle cores kept all promises.

| | 0.6.0 | 48d39428 |
|---|--:|--:|
| Flows missing from the worst epoch | 4.0% to 4.5% | 4.1% to 4.2% |
| Bytes missing | 2.1% | 2.7% to 3.8% |
| Worst steady path, epochs 2 and 3 | 0 to 0.66 | 0.71 to 0.78 |
| Extra records, epochs 2 and 3 | 2.8% to 8.7% | 1.0% to 1.6% |
| Complete report; first search | 1.0 to 1.3 s; 1.1 to 1.8 s | 1.0 to 1.2 s; 1.1 to 1.4 s |
| CPU seconds of the collectors; the controllers; the routers | 154 to 173; 93 to 101; 210 to 231 | 126 to 137; 205 to 219; 233 to 266 |

The main number is unchanged, and the worst path is better, partly because its bound is tighter. More bytes are missing, and epochs 2 and 3 miss about 0.5 points more flows. A likely
cause is that the controller now reaches the plan for the worst path, whose unassigned ranges lose large flows too; that was not checked.

## Every table full, with streamed uploads, merge on arrival, runs, floods and standby

A skew of 1 leaves a quarter of the table space unused. With `--skew 0.3` and 185 million flows, now the script's defaults, each epoch saves about 146 million records, or 0.8 GB per replica. The hosts, the cut and the flood are as above.

| Run | Commit | Seed | Verdict | Client's report, epochs 1 to 6 | Plain TCP, median host | Version sent: median, worst | Other flows missing; bytes |
|---|---|--:|---|--:|--:|--:|--:|
| 4 | 8078849d, before standby | 7311 | All five held | 10.0, 6.3, 4.8, then 15 to 54 s | 4.1 to 6.2 s for 950 MB | 0.71 s, 2.7 s | 21.8% to 23.5%; 8.3% |
| 5 | c7ed2fea | 7311 | All five held | 10.1, 4.8, 9.9, 6.7, 7.8, 10.3 s | 5.2 to 5.6 s for 950 MB | 0.82 s, 2.8 s | 21.8% to 22.7%; 9.9% |
| 6 | ed25f34f | 3932, drawn last | All five held | 7.5, 4.2, 4.1, 6.8, 6.1, 4.3 s | 2.4 to 3.8 s for 800 MB | 0.84 s, 2.2 s | 21.4% to 22.5%; 11.2% |

In run 4, one host's replay fell up to 44 s behind, so its last three epochs measure the testbed. Such workers now have three times the threads. In run 5 the hypervisor withheld half of one router host's cores, and its routers were
saved up to 6 s after the 90%. Run 6 had neither. The flood's alert came after 1.0, 0.9 and 0.9 s.

### Where the time goes

Run 6, in seconds after the epoch's end, when half, 90% and all of the nodes had finished. The cut-off collectors of epoch 4 finish after their return.

| Phase | Epoch 1 | Epoch 2 | Epoch 3 | Epoch 4, one site cut off |
|---|--:|--:|--:|--:|
| Encoded | 0.7, 0.9, 1.3 | 0.6, 0.8, 1.3 | 0.6, 0.8, 1.1 | 0.5, 0.7, 1.0 |
| Saved | 4.4, 5.9, 6.7 | 2.1, 2.8, 3.5 | 2.2, 2.8, 3.6 | 3.5, 4.9, 6.0 |
| Merged, repeats included | 7.0, 7.4, 7.5 | 3.8, 4.2, 4.5 | 3.9, 6.3, 6.9 | 6.4, 44.3, 44.9 |
| Reported | 7.8, 8.3, 8.3 | 4.6, 4.9, 5.0 | 4.5, 5.9, 7.6 | 7.0, 44.4, 45.3 |
| A client's complete report; its first search | 7.5; 7.9 | 4.2; 4.7 | 4.1; 4.6 | 6.8; 7.1 |

**The limit is 2.8 to 4.2 s:** plain TCP on the same hosts just before the run (`measure_plain_tcp.py`, three rounds), the first batch and three round trips. That tool waits for all three replicas and a router for two, so the true limit may be somewhat lower.
Epochs 2, 3 and 6 are within about twice the lower figure at 90% of the collectors. Epoch 1, the cut and the epoch after it are not.

| Run 6, epoch 3 | Hosts | Computing | Replay, other roles | Sending, kernel | On disk | Withheld by the hypervisor | Waiting | For |
|---|---|--:|--:|--:|--:|--:|--:|---|
| Until 90% were encoded, at 0.8 s | Routers | 65% | 16% | 10% | 0% | 6% | 3% | Nothing: 42 routers share 8 cores |
| Until 90% were saved, at 2.8 s | Routers | 30% | 20% | 7% | 0% | 6% | 37% | Credits and acknowledgements |
| | Collectors | 39% | 2% | 14% | 1% | 10% | 34% | Batches, at 288 MB/s |
| Until the last was saved, at 3.6 s | Collectors | 70% | 3% | 4% | 0% | 6% | 17% | Nothing: the early merge |
| Until 90% had reported, at 5.9 s | Collectors | 40% | 3% | 3% | 0% | 6% | 48% | Nothing; most had finished at 4.5 s |

- **The close now follows the last router.** The median collector has merged 0.3 s after it, and reported 0.7 s later. The last collector of epoch 3 was a slower machine, with 40% of its cores withheld.
- **With a site cut off, the hosts mostly wait.** The collectors received 105 MB/s and idled 64%. Why the credits or the connections allow so little is not known; that is the next thing to measure.
- **The first epoch's upload takes twice as long** in all three runs. New connections and memory that the virtual machines touch for the first time are suspects; neither was checked.
- **A replica uses 24 to 31 CPU seconds** in the first 10 s after an epoch without a cut, and 100 to 120 per epoch. Most of the rest writes runs and rollups. No run lasted long enough to compact an hour.
- **The worst listed path is still 0 to 0.26.** Bursts overflow full tables, and new paths start without an owner ([model](controller-reaction.md)).
- **More bytes are missing since standby:** 8.3% against 9.9% on one seed. At 60 routers, standby missed fewer. No pair of full-size runs differs only in `--no-standby`, so the cause is open.

### Suvara's size

400 routers, 6 million flows and 42,000 records per router in each of four 30 s epochs, ten link changes and four surges, skew 0.8, seed 16190. Three alternating runs on 32 idle cores kept all promises.

| | 0.6.0 | 8983fb18 |
|---|--:|--:|
| Flows missing; worst steady path | 0; 1 | 0; 1 |
| Extra records: epoch 1; epoch 2 | 7% to 12%; 2.3% to 3.7% | 16%; 0.8% |
| Complete report: epoch 1; later | 1.1 s; 1.0 to 1.1 s | 1.3 to 1.4 s; 0.8 to 1.0 s |
| First search: epoch 1; later | 1.2 to 1.4 s; 1.0 to 1.4 s | 1.6 s; 0.8 to 1.1 s |
| CPU seconds of the collectors; the controllers; the routers | 195 to 200; 61 to 66; 251 to 266 | 220 to 241; 97 to 102; 479 to 505 |

I expected these budgets to overflow in the surges, and they did not. So this shows what standby and the live view cost, nearly twice the routers' CPU time, and nothing of what standby gains.

## The next target

`bench/collector/multiple_hosts/run DIRECTORY prepare --target next --epochs 3 --seed 811 --partition-epoch 3 --flood-epoch 3` gives 2,000 routers with budgets from 64,000 to 4 million, 650 million flows per epoch, 2,000 link changes per hour and
50 more within 10 s of epoch 2. The budgets add up to 538 million, and about 500 million records were saved, or 1.3 GB per replica. All runs had that seed and other hosts; each cost 110 to 135 core-hours, and run 8 cost 17.

| Run | Commit and hosts | Verdict | Client's report, epochs 1 to 3 | Version sent: median, worst | Worst replay lag |
|---|---|---|--:|--:|--:|
| 7 | e3afd904 with three windows of credits; 24 collectors, 54 hosts of routers | None: fetched before eight hosts had finished | 50, 103, 127 s | 3.7 s, 10.9 s | 65 s |
| 8 | 5b07d444; one shard, an eighth of the flows and budgets, no cut | All five held | 9.2, 15.6, 9.6 s | 4.3 s, 11.0 s | 1.6 s |
| 10 | 55ec99fc; 72 hosts of routers | All five held | 43, 81, 68 s | 4.0 s, 14.9 s | 63 s |
| 12 | As 95cc20b1's event loop and planner; the controllers on their own hosts | All five held | 19.8, 21.3, 28.9 s | 1.9 s, 8.3 s | 6 s |

Runs 7 and 10 measure the testbed. In run 7 the hypervisor withheld 39% of one host. In run 10 the workers of the two busiest routers had five threads, and needed up to six cores.
The runs found four faults of the product: [a start that never ended](admitted-time.md#2000-routers-that-start-together), [a window that new connections cannot fill](upload-credits.md#new-connections), and two in [core routers](core-router-claims.md).

### Where the time goes

Run 12, in seconds after the epoch's end, when half, 90% and all of the nodes had finished. The cut-off collectors of epoch 3 finish after their return.

| Phase | Epoch 1 | Epoch 2 | Epoch 3, one site cut off and a flood |
|---|--:|--:|--:|
| Encoded | 0.2, 1.1, 6.5 | 0.2, 1.0, 6.2 | 0.3, 0.8, 6.3 |
| Saved | 3.5, 6.9, 18.5 | 2.6, 4.6, 16.9 | 8.9, 13.9, 20.9 |
| Merged, repeats included | 16.7, 17.0, 17.6 | 19.0, 26.8, 32.0 | 37.5, 78.4, 86.2 |
| Reported | 20.3, 22.2, 22.8 | 22.5, 25.9, 30.7 | 32.5, 79.4, 106.9 |
| A client's first report; its complete one; its first search | 7.8; 19.8; 21.2 | 9.1; 21.3; 24.8 | 13.1; 28.9; 38.2 |

**The limit is about 4.5 to 6.5 s:** 1.3 GB at the 200 to 330 MB/s that plain TCP reached on such hosts in runs 6 and 11, the first batch and three round trips. It was not measured on these hosts. The target is 10 s, and the report takes twice that.

| Run 12, epoch 2 | Hosts | Computing | Replay | Sending, kernel | On disk | Withheld by the hypervisor | Waiting | For |
|---|---|--:|--:|--:|--:|--:|--:|---|
| Until 90% were encoded, at 1.0 s | Routers | 53% | 27% | 7% | 0% | 9% | 5% | Nothing |
| Until 90% were saved, at 4.6 s | Routers | 24% | 32% | 5% | 0% | 8% | 30% | Credits and acknowledgements |
| | Collectors | 46% | 0% | 18% | 2% | 11% | 22% | Batches, at 317 MB/s |
| Until the last was saved, at 16.9 s | Its host | 19% | 37% | 0% | 0% | 36% | 8% | Cores |
| | Collectors | 73% | 0% | 4% | 0% | 4% | 18% | Nothing: merges and incomplete reports |
| Until 90% had reported, at 25.9 s | Collectors | 67% | 0% | 4% | 0% | 4% | 25% | Nothing |

- **The tail is 12 s of the 21.** The last routers are core routers, on hosts that lost a third of their cores and spent another third on the replay. Their packets, their encoder and their TLS compete there. No run has had routers with cores of their own, so the product's share of that tail is unknown.
- **The report follows the last router by 5.6 s in the median, and 9 s at the 90%.** By then the routing history has arrived, and a [report with it](additive-report.md#a-real-epoch-of-the-next-target) takes 19 CPU seconds, beside a merge that repeats for each late router. All 24 replicas compute it.
- **The cut doubles the upload's time,** and the cause is not known. The same cut cost at most 1.3 s in runs 7, 10 and 11.
- **A replica** used about 190 CPU seconds per epoch, with runs and the oracle's reads, and up to 13 GB. The leader needed 7 GB.
- **The controller's plans are poor here:** 0.06 to 0.14 for the worst path, with one table loaded 7 to 15 times, against 0.2 to 0.45 in run 8. The worst listed path was 0, and 27% to 29% of the flows were missing, against 56% with ingress only.

## Suvara's size on 102 hosts of one core

Run 9, of 44949108, with `--target suvara --skew 1 --seed 20417`: 400 routers, 12 million flows of eight packets, and three collectors of 8 cores, in three sites 80 ms apart. All five promises held, and no flow but a flood's was missing.

| Phase | Epoch 1 | Epoch 2 | Epoch 3, one site cut off | Epoch 5, a flood of 30 million flows |
|---|--:|--:|--:|--:|
| Encoded | 0.2, 0.3, 0.9 | 0.1, 0.3, 1.0 | 0.1, 0.3, 0.3 | 0.2, 0.3, 1.0 |
| Saved | 1.0, 1.4, 1.9 | 0.7, 1.0, 1.4 | 0.8, 1.0, 1.5 | 1.2, 1.7, 2.0 |
| Reported | 3.7, 4.0, 4.0 | 1.7, 1.7, 1.7 | 1.8, 41.8, 41.8 | 2.7, 2.8, 2.8 |
| A client's complete report; its first search | 3.6; 4.1 | 1.7; 1.8 | 1.8; 1.9 | 2.7; 2.8 |

The limit is about 1.1 s, for 0.25 GB at 330 MB/s, the first batch and three round trips. Until 90% of epoch 2 was saved, the routers' hosts waited 69% of the time, and the collectors computed 42%, sent 23% and waited 30%.
The last router had the busiest host, whose one core also ran its replay. A version was sent after 0.14 s in the median and 0.23 s at worst. Why the first epoch's merge took 2 s longer was not examined.

## The design target with the edge sample, totals and the faster planner

Run 11, of 84684c11, on a new seed, 3623, and the hosts and events of run 6. One collector had only four cores around the end of epoch 3. All five promises held. Plain TCP needed 3.5 to 4.2 s on the median host, so **the limit is about 4 to 4.6 s**.

| Phase | Epoch 1 | Epoch 2 | Epoch 3, one collector at half speed | Epoch 4, one site cut off |
|---|--:|--:|--:|--:|
| Encoded | 0.8, 1.1, 2.7 | 0.6, 0.9, 1.5 | 0.6, 0.9, 1.7 | 0.6, 0.9, 1.8 |
| Saved | 2.9, 3.3, 7.2 | 2.6, 4.0, 7.0 | 2.6, 3.9, 6.4 | 2.7, 3.7, 5.6 |
| Merged, repeats included | 7.6, 7.8, 7.8 | 7.2, 7.8, 8.0 | 6.9, 7.2, 8.3 | 6.5, 49.3, 51.7 |
| Reported | 8.4, 8.9, 9.1 | 8.1, 9.0, 9.4 | 7.7, 8.8, 9.5 | 7.2, 49.4, 51.4 |
| A client's complete report; its first search | 8.1; 8.8 | 7.9; 8.3 | 7.7; 8.4 | 6.6; 7.1 |

| Run 11, epoch 2 | Hosts | Computing | Replay, other roles | Sending, kernel | On disk | Withheld by the hypervisor | Waiting | For |
|---|---|--:|--:|--:|--:|--:|--:|---|
| Until 90% were saved, at 4.0 s | Routers | 26% | 20% | 5% | 0% | 9% | 40% | Credits and acknowledgements |
| | Collectors | 35% | 3% | 8% | 1% | 20% | 33% | Batches, at 207 MB/s |
| Until the last was saved, at 7.0 s | Its host | 30% | 25% | 0% | 0% | 36% | 10% | Cores |
| Until 90% had reported, at 9.0 s | Collectors | 47% | 3% | 2% | 0% | 14% | 34% | The last router |

- **The first epoch's upload is no longer slower:** 90% were saved after 3.3 s, against 5.9 s in run 6. Neither the slow collector nor the cut delayed the client.
- **The report is later than in run 6.** These hosts were slower, and a core router was last in five of six epochs. That led to the [fix of the event loop](core-router-claims.md#one-tls-record-per-tick), after which the design target has not run.
- **Missing bytes** were 8.8%, against 11.2% on run 6's seed, with 22% to 23% of the flows. The worst listed path was 0 to 0.26.
- **A version** was sent after 0.77 s in the median and 4.2 s at worst, with the leader on a collector's host. After the cut, a follower led within 3.2 s, and sent its first own version after 8 s.
- **A replica** used 86 CPU seconds per epoch with runs, against 106 in run 6.
