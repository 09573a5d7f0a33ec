# Independent history check

## Problem

The testbed's oracle reads flows once, after the last fault. It cannot see an answer that was wrong
for 100 ms, or two replicas that disagree, and it sends no writes. `tools/check_history.py` was
written separately from the product, from its documented promises, and shares no code with the oracle.
[fault-check.md](fault-check.md) has the checks and runs that were added for release 0.7.0.

## Method

While a scenario runs, each collector gets three concurrent clients that never fail over:

- A **poller** reads the newest reports and `/v1/epochs` ten times a second.
- A **reader** picks an epoch and runs a *round*: report, per-router counts, revision, a prefix search
  of flows and of records, an indexed address search, records per router, a total, the top addresses,
  the bill, and the revision again. A round is *stable* if both revisions are equal. It also lists
  customers and versions.
- A **writer** registers customers retroactively, then lists them on a random collector.

Every request is saved with its response, start and end time. Routers' acknowledgements come from
their event log, timestamped on reading. Fault intervals come from the testbed's log and the
scenario, narrowed to when the fault was certainly in effect. After recovery, every epoch is read from
every collector. A followed query and an export also run throughout, and are restarted at random. "Earlier" below means that one operation ended before the other started.

| Promise | Check | Comparison |
|---|---|---|
| An answer reflects a quorum, copied first | `monotonic_rows` | Earlier flows, unchanged records and record counts are in every later answer of any collector. The address index finds what a scan found. |
| | `monotonic_reports` | Within a shard, a report never disappears, loses manifests or records, or stops being final. |
| A saved record survives a crash, pause, partition or wipe | `saved_batches` | Later counts, in total and per router, reach the sum of the acknowledged batches. |
| Misdated records stay searchable, and out of other answers | `misdated_batches` | A batch that was saved before its epoch began is in the answer with `misdated=true`. `budgets` and `true_counters` would detect it in any other. |
| A registration is saved on a quorum | `registrations` | An acknowledged or once listed customer is in every later list and bill; no other appears. |
| Versions are immutable, and saved before they are sent | `versions` | Listed versions stay and do not change; every record's version is listed. |
| A cut-off replica refuses; no answer omits a shard | `refusals` | No status 200 from a partitioned replica, or while a required shard has two faulty replicas. |
| Equal revisions have equal content | `equal_revisions` | Reports, and all rows of stable rounds, across replicas and time. |
| No flow is recorded twice under one version | `single_owner` | One router per flow and version, in epochs whose routes the version was planned for. Routers that the version names as unreachable are exempt. |
| Duplicates are flagged and removed | `merged_rows` | One row per flow, equal to the sum of its records' contributions; a `duplicate` contributes nothing. |
| A long period omits no row | `period_searches` | An address search that starts 200 epochs before the run has exactly the rows of its last epoch. Its bound is 0, and it counts no epoch of the run as preceding the deployment. |
| Top-N results are exact | `top_groups` | The top 10 sources or destinations of the prefix, by flows, packets or bytes, equal those computed from its rows. |
| | `pruned_groups` | The top 10 of the whole epoch lead the top 1,001, for which no group is pruned. Without `--dump`, only after recovery. |
| Indexes and rollups change no answer | `period_totals`, `run_queries` | A period's total for its last epoch equals that epoch's. After recovery, five aggregations of the whole run equal a scan, and a prefix search its single epochs. |
| Followers omit and repeat nothing | `followed_rows`, `exported_rows`* | The printed changes add up to the final rows. Each flow's export lies between those and the truth. |
| Counters are never too high | `true_counters`* | Every row of every search, and each flow's sum over the run, against the truth. |
| A router keeps its budget and reports refusals | `budgets`, `overflow_gaps` | Queried records per router; a retained share below 1 implies counted refusals. |
| Coverage is published within 30 s | `report_times` | The first report arrives between 0 and 30 s after the epoch's end. |
| A report never claims what is not held | `claimed_records` | Later queries return at least the reported records. |
| | `claimed_coverage`* | Later searches lack no flow of a path with coverage 1, and at most six standard deviations more than partial coverage allows. Likewise for an answer's own summary. |
| Every shortest path is reported | `listed_paths`* | With a complete history, each one is listed. `claimed_coverage` holds detours, loops, discards and re-entries to `unlisted_path_coverage`. |
| The measured interval contains the truth | `measured_flows` | No interval lies above the true coverage, and those after recovery contain it, except as often as chance explains. |
| `byte_coverage` is a lower bound | `measured_bytes` | No report, search or bill states more than its round's rows hold. |
| A crashed router keeps its open epoch | `resumed_epochs` | Its manifest arrives. With the truth, every missing flow overlaps the outage. |
| Port counters are exact, and survive a crash | `port_counters`* | After recovery, each ingress port has at least the bytes that entered outside its router's outages, and at most the true bytes over the run. |
| A revoked key or token stops working | `tokens`, `refusals`, `gaps` | A read-only token never writes, and gets 401 after its revocation. A revoked node is treated as partitioned. |
| A faulty router is an explicit gap | `gaps` | Every revision lists each router that was down, paused or is still cut off. |
| Bills are the merged flows' bytes | `billing` | In a stable round, billed bytes equal queried bytes, unless the row declares a missing epoch before recovery. |
| Retention changes no counter | `final_rows` | Final answers that follow the last batch of their epoch and its predecessor are equal, whatever their revisions. |
| Retention changes no bill | `final_bills` | A complete bill of those rows stays equal and complete, also after the deletion. |
| Epochs disappear oldest first | `deletion_order` | A collector that has withdrawn an epoch serves no earlier one afterwards. |
| Faults cost only time | `statuses` | Only documented errors occur, and none after recovery. |

\* Needs `--dump`, so it does not run at Suvara scale.

With a retention limit, an answer is exempt from the other checks only if it claims no coverage and no
record, and its epoch is older than the limit. `/v1/epochs` states no coverage, so it may count fewer
records of such an epoch. An answer that claims anything must thus hold every earlier row. The oracle
cannot check a run with deletions, so a second run of the scenario supplies the truth.

A collector whose clock is stepped may misjudge which epochs have ended or are final. All other checks apply to it.

`tests/tools/test_history_check.py` corrupts a consistent history in over 60 ways, at least one per check.
The tool prints each check's number of comparisons, which shows what a run did not exercise.

Row comparisons cover one prefix, with about 800 flows per epoch outside surges. The truth is the
testbed generator's. Up to release 0.2.0 the testbed had a path delay of 0, which disables mixed routes
in merge; only runs with `--config` exercised them. It now has the default of 150 ms.

## Promises outside the history check

The tests below were identified by name and from the documents; this check did not run or review them.
Paths are relative to `tests/`.

| Promise | Evidence |
|---|---|
| Released ranges are recorded until the epoch ends or the table fills; erased records are not claimed | `router/router_test.cc`. Indirectly, `claimed_coverage` in `release`; no client can observe an erasure. |
| A packet on a mix of old and new routes counts once | `history/history_test.cc`, `merge/random_merge_test.cc`, the convergence benchmark, and `true_counters` in the scenario `loops` |
| The batch encoder preserves every record | `batch/batch_test.cc`; `saved_batches`, `true_counters` and `claimed_coverage` |
| The shortest retention applies; a deleted epoch is uncovered, stays deleted, and keeps its bill | `collector/replication_test.cc`, `api/routes_test.cc`, `billing/billing_test.cc`, `cluster/test_shard_retention.py`, `cluster/test_collector_faults.py`, `merge/merge_service_test.cc` |
| Totals are saved within four epochs without a request | **No automated test**; only the trial of finding 6. The clients' own requests save totals, so the history cannot show it. |
| A query fails if its epoch is deleted meanwhile | `query/query_format_test.cc` |
| Slow clients cannot occupy the HTTP listeners; size limits and tokens apply | `api/server_test.cc`, `net/metrics_server_test.cc`. `statuses` covers only well-behaved clients. |
| Saved records survive power loss | The simulation. **None in these runs**: a killed process keeps its page cache. |
| An old, corrupt or full disk causes no wrong answer | `cluster/test_collector_faults.py`, `storage/posix_disk_test.cc`, the simulation |
| A deposed leader publishes nothing | `controller/control_store_test.cc`, the simulation; `versions` |
| Recording and reporting need no leader; a share moves only after a fence | The scenarios `no-leader` and `fence` |
| Draining and key rotation miss no flow | `cluster/test_controller.py` |
| Adding a router, renewing certificates and replacing a collector lose nothing | `cluster/test_operations.py` |
| A rolling upgrade keeps answers right | `cluster/test_stored_release.py` for stored data; `tools/check_live_history` mixes releases |
| A clock beyond its bound lowers the claim | `cluster/test_scenarios.py` |
| The packet path does not allocate; refused flows are counted within 2%, their packets exactly | `router/sampler_test.cc`, the oracle. Resident memory has only benchmarks. |
| Plans are disjoint on every path and within budgets | `planner/planner_test.cc`; `single_owner` |
| The flow key is equal at every hop; live capture counts offloads and reports drops | `capture/`, `live/`, `cluster/test_live_cluster.py` |
| A possibly missed link event makes the history incomplete | `feed/`; `listed_paths` in the scenario `feed` |
| The hash key is never sent, logged or stored; etcd accepts only its own authority | `cluster/test_security.py` |
| Filters, distinct counts and partitioned aggregations are exact | `query/`, `cluster/test_query.py` |
| Longest-prefix billing, 95th percentiles and withdrawals | `billing/billing_test.cc`, `cluster/test_billing.py` |
| IPFIX sends no counter twice | `ipfix/exporter_test.cc`, `cluster/test_export.py`, also under collector faults |
| The example alerts fire as described | `cluster/test_alerts.py` |
| The README's speed, size and coverage figures | The benchmarks in docs/performance.md; not repeated here |

## Commands

```sh
scenarios=tools/history_check/scenarios
for name in wipes fence feed surge no-leader release ring loops crashes new-shard revocation site indexes; do
  tools/check_history.py --scenario $scenarios/$name.toml --output /tmp/history/$name --dump
done
tools/check_history.py --scenario $scenarios/shards.toml --output /tmp/history/shards --dump --shards=2
for limit in days=0.00014 bytes=900000 bytes=1; do
  tools/check_history.py --scenario $scenarios/retention.toml --output /tmp/history/$limit \
    --dump --no-check --collector-option=--retention-$limit
done
for name in clock-steps misdating; do    # misdating needs scripts/build --all
  tools/check_history.py --scenario $scenarios/$name.toml --output /tmp/history/$name --dump --no-check
done
tools/check_live_history --output /tmp/history/live    # FRR and live capture; needs root
tools/check_live_history --output /tmp/history/upgrade --upgrade-from OLD_PROGRAM
tools/check_history.py --output /tmp/history/feed    # checks a recorded history again
```

## Runs

Each cell gives the number of requests and the result, at commit 68c3a1e. On the 32-core VM, the six
small scenarios ran with ten times their demands and budgets, and with their stores on tmpfs.

| Scenario | Seed | 2 cores | 32-core VM |
|---|--:|---|---|
| `wipes` | 81101 | 1,639: invalid, see below | 3,266: passed |
| `shards` | 81102 | 2,912: invalid, see below | 4,768: finding 1 |
| `fence` | 81103 | 2,219: passed | 5,313: passed |
| `feed` | 81104 | 1,250: finding 2 | 4,045: finding 2 |
| `surge` | 81105 | 1,177: passed | 2,803: passed |
| `no-leader` | 81106 | 1,460: passed | 3,884: passed |
| Suvara with faults, 400 routers, 12 million flows per epoch | 81107 | | 27,391: finding 1 |

The VM's disk filled up by accident during the Suvara run's fifth epoch; 404 of 410 nodes logged
it. No acknowledged record was lost, and that epoch's complete report took 14.2 s instead of
2 s or less. The slowest answers of the run were a report in 4.0 s, a bill in 1.1 s and a prefix
search in 0.8 s.

**The two invalid runs** shared the 2 cores with builds, at a load average of 60 to 80, and the
testbed applied their faults seconds late and in bursts. In `wipes` it erased all three replicas
within 0.4 s. That lost the first epoch, a version and the registrations, as it must, and the checks
reported each loss. `shards` had no wrong answer, but both runs had reports later than 30 s, and
the oracle expected a gap for a router that was killed only after the last epoch. Check
`max_fault_lag_seconds` in `run/summary.json` before interpreting a failure.

Both scenarios ran again on the 2 cores, unchanged, at commit 4edfa70. `wipes` passed (1,110
requests). `shards` passed every history check (2,578 requests) but failed the oracle, which uses
scheduled fault times: it expected a gap in epoch 4 for a partition that began 0.7 s after that epoch.

## Findings

1. **Reports went back in time between the replicas of a shard.** In the Suvara run, one collector
   answered with 305 manifests, and another, asked 61 ms later, with 258. A replica read a current
   quorum snapshot, but returned its cached report because it limited the rate of revisions. The
   stale reports understated coverage.
2. **One revision named two different reports.** An epoch without any routing history had 120 paths
   after 1 s, and 106 after 17 s on a restarted replica. Such a report lists the paths of the newest
   known topology, which was not part of the revision and could postdate the epoch.

Commit 72e0603 addresses both: a request waits and reads the quorum again, and the substitute routes
come from an earlier epoch and are part of the revision. All runs above precede that commit.

## Runs after the fixes

| Commit | Scenario | Result |
|---|---|---|
| `36f9b3e` | Suvara with faults, seed 90210, 25,195 requests | All applicable checks and the oracle passed. |
| `2020c73`, the last change before 0.1.0 | The six small scenarios, with the digit 7 appended to each seed | All passed. |
| `2020c73` | Suvara with faults, seed 55021, 26,178 requests | All applicable checks and the oracle passed. |

## Runs after release 0.1.0

These ran at commit `2fecdf9`, on 16 cores of the VM, up to four at a time. Small runs had their stores
on tmpfs. No fault was more than 21 ms late. Each cell gives the number of requests and the result.

| Scenario | Seed | Path delay 0 | Path delay 150 ms |
|---|--:|---|---|
| `release` | 93201 | 4,043: passed | 4,096: passed |
| `ring` | 93202 | 3,018: passed | 3,118: **finding 4** |
| Both with 25 times the demands and budgets | 932013, 932023 | 7,695: passed | |
| The six earlier scenarios | The digit 3 appended | 22,069: passed | |
| Suvara with eleven new faults | 640913 | 22,879: passed | |

The Suvara run kept the link events and surges of the earlier ones. It missed 0.44% of all bytes, and
its replay lagged by at most 0.8 s.

| Epoch | Collector fault | First report | Complete report | Query | Missing flows |
|--:|---|--:|--:|--:|--:|
| 1 | | 2.07 s | 3.22 s | 3.71 s | 0 |
| 2 | Killed 0.1 s before the end, for 25 s | 1.23 s | 1.43 s | 2.13 s | 0.15% |
| 3 | | 1.10 s | 3.36 s | 6.39 s | 0.90% |
| 4 | One wiped at 8 s; another paused 0.1 s before the end, for 28 s | 2.51 s | 4.73 s | 6.06 s | 0.27% |
| 5 | Partitioned 1 s after the end, for 27 s | 1.74 s | 2.59 s | 3.52 s | 0.55% |
| 6 | | 1.47 s | 2.81 s | 3.69 s | 0 |

### Retention

`shards` also ran with seed 93221 and `--collector-option=--retention-days=0.00014`, or 12 s. The oracle
aborted the first attempt because rows changed while it read them, so the second used `--no-check` and
has no truth. The checks do not model deletion: the order checks and `statuses` fail on deleted epochs
and versions. Without the requests for epochs older than 12 s, only `versions` fails.

A separate comparison of the 4,488 requests found that all 84 compared answers that claimed coverage
held every earlier row. None of the rows that 32 answers omitted came back.
`billing` exposed finding 5.

### Mixed releases

The testbed restarts a node from the path of its own program. Replacing that file once traffic has
started turns each `kill` event into an upgrade. Every router, collector, controller and the feed was
restarted in turn under link events and, except on the ring, surges. `/proc/PID/exe` confirmed the mix.

| Direction | Order | Seed | Path delay 0 | Path delay 150 ms |
|---|---|--:|---|---|
| From 0.1.0 | Collectors, controllers, feed, routers | 93211 | 12,504: passed | 12,790: passed |
| From 0.1.0, on the ring | The same | 93215 | 9,540: passed | 9,193: **findings 3 and 4** |
| From 0.1.0 | Routers, feed, controllers, collectors | 93212 | 11,838: passed | |
| To 0.1.0 | Controllers, collectors, feed, routers | 93213 | 12,659: passed | |
| To 0.1.0 | Routers, feed, controllers, collectors | 93214 | 12,700: passed | |

No run lost a saved record, overcounted a flow or overstated coverage.

### Findings

3. **Two releases gave different rows under one revision.** The revision hashed only object ids,
   although mixed routes had changed the merge rules. `equal_revisions` failed 181 times. `billing`
   failed 7 times: an upgraded collector billed 11,883,412 bytes where its query returned 11,881,460.
4. **A published report became 404 on another replica.** Each replica applied the publication timeout
   by its own clock. One answered 200, and another, asked 0.6 ms later with a clock 41 ms behind, 404.
   The run without any 0.1.0 process showed the same after 7 ms.
5. **The oldest retained epoch's counters rose when its predecessor was deleted.** One total went from
   8,403,662 to 8,421,138 bytes with an equal flow count, while the bill kept the first figure.
   `billing` failed 5 times. The probable cause is a new merge without the previous epoch's batches,
   which counts parts that are not proven disjoint. Whether a flow was overcounted was not measured.

No run above includes a fix for these. Finding 3 was predicted from the code, but the first upgrade on
the ring passed. That led to the testbed's path delay of 0, and to the runs with 150 ms.

### With the fixes for findings 3 and 4

The revision includes the version of the merge rules, and a replica waits for the clock error bound
before it answers 404. These runs had a path delay of 150 ms. The retention run was not repeated.

| Scenario | Seed | Result |
|---|--:|---|
| `ring` | 93202, 93231 | 5,998: passed. Finding 4 is a rare race, so this is weak evidence. |
| The upgrade on the ring | 93215 | 9,474: `billing` **failed** 4 of 816 comparisons; all other checks passed. |
| 40 routers with churn | 269293 | 2,704: passed, with no missing flow and 0.112% of the bytes missing. With a path delay of 0: 0.047%. |

All four failures came from collectors that still ran 0.1.0 after a peer's upgrade. They billed up to
0.03% less than their own queries returned, probably from the totals that the peer had saved. No
upgraded collector disagreed with its queries.

## Release 0.3.0

### Findings from reading the changes

Release 0.3.0 fixes finding 5 by hiding the epoch after the last deleted one. Three callers still
assumed that every retained epoch is listed:

6. **No bills were saved at the shortest retention.** Only the last ended epoch was served, but the
   background update starts with the one before it. In a trial with `--retention-bytes=1`, one customer
   and no billing request, 10 of 10 epochs had no totals. With three protected epochs, all 10 had them.
7. **A late batch in the hidden epoch revised its successor's rows, but not its bill.** Not reproduced
   on real processes; `billing/billing_test.cc` now has the case.
8. **A report without routing history could not use the hidden epoch's routes.** Not reproduced.

Commit `f8f28fb` addresses all three. At the shortest retention, only a shard's first replica is early
enough to save totals in the background. Reading found no fault in the connection threads, parallel
segment writes, report waits, column decoding and encoding, aligned ticks, releases or the packet path.

`test_retention_deletes_the_oldest_epoch_and_peers_do_not_restore_it` expected the deleted epoch's
successor to be served. Its replacement is as strict: it keeps the kills and every assertion, with a
third epoch and a limit raised for it, and also requires the hidden epoch to be on disk but not served.

### Runs

These ran once each at `f8f28fb` on a 32-core VM, with stores on disk and a path delay of 150 ms. Suvara
had 8 cores. The others shared 8 more, four at a time, so each collector had four connection threads
and four write threads. **All 19 runs passed**, with 115,153 requests, and every check made comparisons.

| Scenario | Seed | Requests |
|---|--:|--:|
| The eight earlier small scenarios | The digit 9 appended | 28,540 |
| `retention` with 12 s, with 600 kB and with 1 byte | 304179 | 21,944 |
| The same on two shards, with 350 kB | 304179 | 20,207 |
| Upgrade from 0.2.0, collectors first, under the link events and surges of `ring` and of `release` | 932129, 932119 | 9,822 |
| Upgrade from 0.2.0, routers first, on the ring | 932129 | 6,380 |
| 60 routers, 2.5 million flows per 10 s, five collector faults, four of them at uploads | 77199 | 4,902 |
| Suvara with 14 new faults | 2975549 | 23,358 |

In the last two runs, replicas that never restarted wrote up to four segments per epoch, so parallel
writes were exercised. As a control, release 0.2.0 ran `retention` with 12 s. `final_bills` failed 38 of
8,560 comparisons: a complete bill rose from 12,797,199 to 12,800,095 bytes around its epoch's deletion.
`final_rows` passed there; that epoch's total was read only once while it was final.

The Suvara run missed 0.59% of all bytes. Its replay lagged by at most 1.2 s, and its faults by 0.6 s.
One request for a report waited 22 s on the paused collector; the next slowest took 1.8 s.

| Epoch | Collector fault, relative to the epoch's end | Complete report | Query | Missing flows |
|--:|---|--:|--:|--:|
| 1 | Killed 0.35 s after, for 14 s | 1.39 s | 1.43 s | 0 |
| 2 | Paused 0.3 s after, for 22 s | 2.07 s | 3.34 s | 0.64% |
| 3 | Wiped 0.45 s after, for 4 s | 1.19 s | 3.05 s | 1.31% |
| 4 | Partitioned 0.2 s before, for 25 s | 1.25 s | 3.43 s | 0.24% |
| 5 | No quorum: one killed 0.25 s after, for 6 s; another paused 0.4 s after, for 8 s | 8.56 s | 10.50 s | 0.37% |
| 6 | | 1.52 s | 2.51 s | 0 |

## Release 0.4.0

The replay ring's layout changed, so the upgrade runs on three FRR routers with live capture, while a link flaps
every 6.5 s on average. It also runs 21 commands from the documents of 0.3.0 before and after, with both clients.
Clock steps take effect at a restart; only the simulation steps a running node's clock.

| Commit | Runs | Result |
|---|---|---|
| `4173e5c` | Six small runs | Findings 9 to 11 |
| `bc06d73` | `suvara-realistic` with faults on every role and three revocations | Passed, with 22,882 requests |
| | Two upgrades from 0.3.0 | Findings 13 and 14 |
| `b0b926c` | The Suvara run with another seed | Passed, with 20,432 requests. The worst epoch missed 1.03%, and the slowest report took 7.2 s while the replay lagged by 6.5 s. |
| | 17 small runs, and FRR under faults | Finding 12 in retention on two shards; the others passed |
| | Two upgrades | Findings 13 and 14 again |
| `3fcb301` | 17 small runs, and FRR under faults | Passed |
| | Two upgrades | Only finding 13, in 5 of 110 epochs |
| `2a90df1` | 14 small runs, without clock steps or size limits | Passed |

No run lost a saved record or overcounted a flow, and no upgrade changed the bytes of an epoch that 0.3.0 had completed.

9. **A bill that overlapped a registration had missing epochs** for every idle customer, because its totals were newer
   than its registry. Fixed in `39d1d1d`, as are the next two.
10. **An epoch in which every router restarted was billed as 0 for 30 s.**
11. **A collector whose clock was two hours behind answered with empty bills.**
12. **A deleted epoch became missing for idle customers, permanently.** No bytes changed. Probably two concurrent
    backdated registrations changed their order after the epoch's last totals were computed. It occurred in
    two of the four runs after `39d1d1d`. Since `dd55e87`, totals name the registrations that they reflect.
13. **Upgraded collectors claimed coverage 1 although routers of 0.3.0 had discarded flows.** Since `b0b926c`, such an
    epoch has the bound 0 if it has a link event. The claim remained wrong if the feed missed the event, as it did for
    97 s in one run. The cause in the last two runs is presumed to be the same. Release 0.3.0 overstates such epochs too.
    Since `ef61b1b`, every epoch with such a router has the bound 0.
14. **Rows and bills of those routers rose after their epoch was final**, when the routing history arrived. The first
    fix mistook an earlier epoch's history for this one's. `3fcb301` has the second.

These checks were relaxed because they demanded more than the documents promise. The author of the check made these changes.

- `ingress_routers` may change until the epoch's routing history arrives.
- During an upgrade, an old collector may lag behind a new one in publishing or billing an epoch, and its own
  `min_coverage` is not checked. Coverage figures and rates may differ between the releases.

`equal_revisions` also failed on `byte_coverage` and `is_final`, which the documents then allowed to change within a
revision. The revision now includes both, so the check stayed as it was.

### The final code

A second reviewer, who wrote none of the product, added `period_searches`, `port_counters`, `misdated_batches` and the
scenario `misdating`. Each of these ran once at `7edca00`, on a shared 32-core VM with the stores on tmpfs. Suvara had
18 cores, and the others shared 14. **All 22 runs passed**, and every check made comparisons in some of them.

| Runs | Requests |
|---|--:|
| The 17 small runs under [Commands](#commands), and `retention` on two shards with 12 s and with 500 kB | 107,987 |
| FRR with live capture under faults | 23,118 |
| The upgrade from 0.3.0 on FRR, with its 21 commands | 23,083 |
| `suvara-realistic` with seed 836719, 13 faults on every role, and three revocations | 20,121 |

Findings 12 and 13 did not recur. They had appeared in only some runs, so the unit tests of their fixes are the better evidence.

The Suvara run missed 0.10% of all bytes. Its replay lagged by at most 1.2 s, and its faults by 1.3 s. It had no dump, so
only the testbed's oracle compared its flows with the truth. Clock steps, retention and the new shard ran only at the small size.
Bills took 3.0 s in the median and up to 27 s, while the writers kept backdating registrations.

| Epoch | Faults | Complete report | Query | Missing flows |
|--:|---|--:|--:|--:|
| 1 | A router's key is revoked until 30 s after the epoch's end. Earlier reports list it as a gap. | 31.27 s | 30.23 s | 0 |
| 2 | A router and the leader are killed, and a collector 0.4 s after the end. | 1.83 s | 4.84 s | 0.01% |
| 3 | A router is cut off, a collector's key is revoked, and a router is killed 0.1 s before the end. | 3.76 s | 13.44 s | 0.34% |
| 4 | A router and an etcd member are killed, the leader is paused, and a collector is wiped 0.5 s after the end. | 2.17 s | 8.70 s | 0.20% |
| 5 | A router is paused, the feed is killed, and a collector is paused 0.3 s after the end. | 1.63 s | 3.97 s | 0.16% |
| 6 | A router is killed for 0.3 s. | 1.34 s | 3.02 s | 0.002% |

**`check_run.py` passed only 26 of the 30 random fault scenarios**, while the oracle passed all. Seeds 6, 13, 14 and 27 have
nine paths that no report lists. Each is a shortest path only in routing states that were not in force in its epoch;
[walk-bounds.md](walk-bounds.md#paths-during-convergence) explains why reports omit those. They carried 1 to 14 flows each, none of
which is missing. The measured interval contained the true coverage in 179 of 180 epochs.

After `a0d45e4` had fixed a signed overflow, the 22 history runs were repeated with the same seeds, and all passed again, with
194,568 requests. Suvara's worst epoch again missed 0.34% of its flows. The random scenarios were not repeated.

## Release 0.5.0

New scenarios: `site` fails a whole site, flips bits on a running replica and publishes revisions. `indexes` truncates index
files while their collector is down, and delivers records for indexed epochs. No run is known to have killed a collector inside
an index write. FRR's interfaces now use GRO and NAPI threads, and a transit router applies NAT. The batch sizes were not measured.

Every run was on a shared 32-core VM, mostly at load averages of 50 to 600. `1b00e66` is a g++ release build of the final
code, and the others are development builds. The small runs are the 19 under [Commands](#commands), and `retention` on two shards.

| Commit | Command | Result |
|---|---|---|
| `1b00e66` | The 20 small runs | Passed, with 168,340 requests |
| | `check_live_history` | Passed, with 23,922 requests |
| | `check_live_history --upgrade-from` 0.4.0 | **Failed** three checks on two added fields; see the mistakes below. Without those fields, the same 23,680 requests pass. The 26 documented commands succeeded with both clients, and the 11 that print data kept it. |
| | `check_history.py` on `suvara-realistic` with seed 836750 and 21 added events, among them a site's failure, torn indexes and a revision | Passed, with 23,494 requests. Reports took at most 2.3 s, and the worst epoch missed 0.90%. It had no dump and no export. |
| | `simulate`: 60,300 seeds of `basic`, 30,100 of `storage`, 29,700 of `clock-steps` | **3 failed** convergence (finding 17). None broke a promise. |
| | `run_fault_scenarios.py --checker check_run.py` | The oracle passed all 30. **`check_run.py` failed** seeds 6, 13, 14 and 27 for unlisted paths, as in 0.4.0. The interval held the truth in 179 of 180 epochs. |
| `d0b3544` | The 20 small runs | Passed, with 170,550 requests |
| | The Suvara run | Aborted in epoch 5: other work saturated the VM, the replay lagged by 39 s, and one report took 40 s. |
| | `simulate`, 18,400 seeds | 40 failed. All that we read were overlaps under one version, before the checker exempted unreachable routers. The same seeds pass at `1b00e66`. |
| `b3f4d6a` | 18 small runs, and FRR without batching | Passed |
| | `site` twice, `indexes`, FRR with batching, the upgrade | **Failed** on finding 16 and on the mistakes below |
| | `simulate`, 40,000 seeds | 3 failed: findings 15 and 17, and the last mistake below |
| | `run_fault_scenarios.py` | The same four seeds failed `check_run.py`. |

[soak.md](soak.md#release-050) has the soak.

15. **A quorum write could succeed without any copy** (`simulate 15913 1 clock-steps`). Retention deleted the epoch during the write,
    and a reply from before the deletion matched the empty epoch. That epoch had expired, so no answer was wrong. Fixed in `d383c20`.
16. **A fenced router revised a final answer.** It returned together with a replica that lacked the fence, which accepted its batch and
    copied it. Merge flagged the duplicates, and no counter was too high. The documents now say so, and `final_rows` counts such a batch as new.
17. **With ample budgets, the controller can keep a plan with a gap** for the twelve epochs of recovery. In `basic` seeds 44463 and 109473,
    only unplanned walks have it, so reports state too low a `min_coverage`. In seed 218219, the worst path stays at 0.9998. **Fixed**; see [worst-path-first.md](worst-path-first.md#gaps-that-stayed).

By reading only: `kMergeRulesVersion` is still 1, although the rules for NAT changed. An epoch of 0.4.0 with translated flows may thus
have other rows under the same revision, beside its saved bill. The upgrade run had no NAT.

### Changed tests

| Test | Verdict |
|---|---|
| Segments in tunnels | The unit tests were removed without a replacement. `25b4831` tests VXLAN and UDP aggregates through the kernel. GRE and routing headers remain untested. |
| `CountsEveryPacketThatOverflowsTheBuffer` | Weaker, because it accepted discards. The former assertion is restored. |
| Late departures and NAT in `forwarding_test.cc`, `server_test.cc`, `test_export.py` | As strict |
| The upload to a late shard | As strict, except that nothing required `status` to name the router. `test_revisions.py` now does. |
| `test_revisions.py` | A moved flow had no lower bound; `c81b62b` adds two. `f80868b` gives up equality for a move at a boundary, which merge never promised, and requires an exact sum with `unproven_bytes`. |
| Controller tests | Weaker where the design changed: an overlap with an unreachable router stays, its total may be 0.02 too high, and an overloaded plan may be 0.03 below the offline minimum instead of having no gap. `small-realistic` is stricter. |

### Fuzzers and ThreadSanitizer

Both ran at `44f4e39`, on 12 shared cores. Each fuzzer ran for ten minutes with the options of `tests/fuzz/run 600`, all at once. None had a finding.

| Fuzzer | `address_list` | `assignment` | `batch` | `capture` | `filter` | `object_file` | `packet` |
|---|--:|--:|--:|--:|--:|--:|--:|
| Million inputs | 1.2 | 7.8 | 4.6 | 0.5 | 3.3 | 32.7 | 79.7 |

**`scripts/sanitize thread` did not link**, because a test replaces `operator new`. It now uses TSan's allocation hook. TSan then ran the 39 unit test
suites, ten history scenarios, 26 cluster tests and 23 epochs of a soak with 100 routers. Its reports went to files and did not end the processes.

| Reports | Where | Assessment |
|--:|---|---|
| 8 data races | `ASN1_STRING_cmp` against `ASN1_STRING_set` in concurrent handshakes | Both accesses are inside libcrypto, whose atomics TSan cannot see, as in 0.4.0. |
| 21 thread leaks | The testbed's replay and deletion threads | It ends with `_exit` after an interrupt. |
| 27 lock-order inversions | Only the simulation | One thread runs all nodes, so it nests the mutexes of different nodes. That test now disables the deadlock detector. |

No report names a race in our code. The unit tests, seven scenarios and 24 cluster tests passed; the other two tests lacked `load_records` and DuckDB.
**Three scenarios failed** while the soak overloaded their cores, at a load average of 110:

- In `site` and `indexes`, the oracle's read got status 503. Both clusters missed their quorum timeout of 0.8 s at the same instants. A second attempt was stopped before it finished.
- In `crashes`, `resumed_epochs` failed, because an outage that was planned for 0.3 s lasted 1.6 to 2.2 s. It passed without the soak.

### Second review of changed tests

| Change | Verdict |
|---|---|
| Null coverage for a period with a missing epoch (`e5e5fc0`) | As strict. It follows the documented change, and still requires the exact count of missing epochs. |
| The former merge scheduler's tests (`2b4facd`) | As strict: debouncing, order and merging without a request moved to `PipelineTest` and `MergeServiceTest`. |
| `EpochWithAnEarlierReleaseAwaitsItsRoutingHistory` (`2b4facd`) | **Removed together with the fix of finding 14.** `7b11b56` restores both. |
| The history check's `repair` step | Acceptable. It retries only failed reads, and all answers are still compared. It does not check why a read failed. |
| `clear_added_fields` | As strict for every field of 0.4.0. It also clears the two fields in answers of the new release, so only the other runs compare them. |
| The differential capture test | Equal assertions, but a **weaker workload**: no packet leaves by the shaper's timer, which is the [case that failed](batched-capture.md#the-differential-test-in-ci). |
| `ReportsAndRestoresARemovedFilter` | Equal assertions. It no longer reuses a flow after a discard. |
| `BatchThatAnUninformedReplicaHoldsIsNotSplit` | As strict. It now isolates the replica before the shard is added, and a new test covers a replica that hears of the shard. |
| The retention test in `test_collector_faults.py` (`9738256`) | As strict: new sizes and equal assertions. The review did not measure the margins around its limit. |
| The other changes from `44f4e39` to `9738256` | Additions, moves and renames. The former simulation profiles keep their seeds and checks. |

This reviewer wrote the oracle's change below and the two changes for TSan, which had no second review.

### The repeat on the final code

Each ran once with the release build of `24b47b8`, side by side on one 32-core VM, with the stores on tmpfs. **All 23 runs passed**, and every check made comparisons.

| Runs | Requests |
|---|--:|
| The 20 small runs | 182,674 |
| `check_live_history`, with batched delivery | 23,865 |
| `check_live_history --upgrade-from` 0.4.0 | 23,718 |
| `suvara-realistic` with seed 836761 and 21 added events: faults on every role, a site's failure, torn indexes, two revocations and a revision | 22,378 |

The Suvara run missed 1.01% of its worst epoch's flows and 0.25% of all bytes. Complete reports took at most 2.7 s, except 11 s in the epoch of a router's revocation.
It had no dump and no export. Flipped bits, clock steps and retention ran only at the small size. The simulation's seeds and the random fault scenarios were not part of this repeat.

## After 0.5.0

All runs were on one 32-core VM.

| Commit | Command | Result |
|---|---|---|
| `63505d0` | The 21 runs under [Commands](#commands), with the upgrade from 0.5.0 | 19 passed. `site` and `indexes` **failed** `measured_flows`, which is bug 973. |
| `f0ba016` | The same | 20 passed. `retention` with `bytes=1` **failed** `statuses`: one of 1,788 requests, for `/v1/versions`, got status 503 after the recovery, because that replica's size limit had deleted the period. That is [bug 975](bugs/975-equal-limits-refuse-reads.md). |
| `f0ba016` | `simulate`, 360 seeds of each of the five profiles | Three `clock-steps` seeds **failed**. In 1006, 1019 and 2057, `check_expired_epochs` takes epoch 0, which is permanent and now holds a shard's announcement, for a hidden one. They pass since it stops at `kFirstTimedEpoch`. The core tester (a model) read that change, and found the old check wrong and the new one as strict. |
| `cc4ea24`, unoptimized | A tester's own recorder and checker, seven runs of 200 s | Four passed. One expected status 0 from a router that stopped with a full disk, one compared a version that had expired, and one met [a defect of libfaketime](unexplained-observations.md#a-collector-that-ignored-sigterm-after-a-clock-step). |
| `e7027b7` | `suvara-realistic` with seed 836771 and 21 added events: faults on every role, a site's failure, wipes, torn indexes, two revocations and a revision | Passed, with 22,473 requests and one flow in ten checked. The worst epoch missed 0.61% of its flows, and reports took at most 2.9 s. It had no dump and no export. |
| `e7027b7` | `run_fault_scenarios.py` with the external checker | The oracle passed all 30. The checker **failed** seeds 6, 13, 14 and 27, as with 0.5.0: one to four paths that were used only during convergence had no estimate, which is bug 22. |
| `e7027b7` | Another tester's recorder and checker, ten profiles of 200 s on two shards | Nine passed. In `long-outages`, reports counted too few records, because a shard that had lacked a quorum saved a fenced router's batches. That is bug 108; the rows were right. |
| `80b620e` | `simulate`, 360 seeds of each of the five profiles | All passed. |
| `8b4505f` | The 21 runs under [Commands](#commands) | 20 passed, with `bytes=1`. The upgrade from 0.5.0 **failed** `final_rows`, `final_bills` and `exported_rows`, which require equal rows before and after it. In the flow that we traced, the fix of bug 980 added a delivered packet that 0.5.0 had left out, and the row stayed below the truth. The other checks passed. The check is unchanged, and was not run again. |
| `8b4505f` | The testers' 244 scripts | 227 passed. Those of the open bugs 11, 22, 219, 414, 610, 940 and 941 show them. Those of 205, 207, 401, 907 (two), 971, 990, 999, 1001 and 1006 no longer apply or are too strict; each bug's file says why. |

## Mistakes in the check itself

- `refusals` required the answering collector's shard to have a quorum for `/v1/customers`, which
  shard 0 serves. It now requires shard 0 for registrations, and every shard for queries and bills.
- Reports were ordered across shards. Shards receive manifests separately and a report may
  understate, so the order is now checked per shard. Finding 1 still fails the `shards` history.
- Pollers gave up on a report when the next epoch ended, which exaggerated the delay of late reports.
- The first `misdating` scenario passed without one comparison of `misdated_batches`. Replayed packets keep their true
  times, so a router whose clock is stepped ahead records none, also in `clock-steps`. The scenario now uploads its own batches.
- The first `site` run ended when the oracle read a flipped bit. That stream fails, as documented, and the oracle does not retry. The
  scenario now reads all rows first, and requires each read to succeed within 20 attempts.
- `run_queries` forced a scan with `packets > 0`, which omits rows with zero counters.
- The followers never counted as idle on FRR, where OSPF and the uploads are flows too.
- The upgrade compared `unproven_bytes` and `unreachable_routers`, which 0.4.0 lacks.
- The simulation required an object that retention and a wipe had removed, and that an old spool supplied during the read (`storage` seed 6576).
- The testbed's oracle ignored `routed_intervals_us`, and reported a violation of promise 4 for a flow that took a listed path on a mix of old and new routes,
  outside those intervals. [Reports claim](../docs/coverage.md) only `unlisted_path_coverage` there. `RoutedIntervalTest` reproduces the message with the former
  rule; the original run was not replayed. A listed coverage still applies whenever the path is truly routed, so short intervals excuse nothing. In an interim listing
  of only the incomplete paths, the intervals of the others are unknown, and such a flow is held to the unlisted bound.
