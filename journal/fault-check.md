# The fault check before release 0.7.0

The checker (a model) wrote none of the product's code. It extended the [history check](history-check.md), which covers the promises up to 0.6.0,
with the requests that are new since. All runs shared one 32-core VM with other work, at load averages of 30 to 430.

## New promises

"History" names a check of `tools/check_history.py`. "Simulation" names a profile of `build/simulate`, run here with new seeds but written by the features' authors.

| Area | Promise | How it was checked |
|---|---|---|
| Admitted time | It never goes back, and a wrong system clock records no epoch twice and deletes nothing. | Simulation `clock-steps`; the scripts of bugs 111, 220, 311 and 407 |
| Expiry | An epoch expires only beyond two replicas' limits, oldest first, and stays expired after a wipe. | History `deletion_order`, `monotonic_rows` and `final_bills` in `compacted-expiry`; simulation `storage`; the scripts of 206, 209, 210 and 224 |
| Standby | An entry is no record until a version grants it, and no grant gives a flow two owners. | History `single_owner`, `budgets`, `true_counters` and `claimed_coverage`, with surges and link events; every simulation profile |
| Floods | Other flows keep their slots, and bounds without floods are not overstated. | Simulation `floods`. The scenario `flood` applies all history checks during one, but none of them reads `without_floods`. |
| Partial fences | Only ranges with another owner move, and a returning router's other records are saved. | History `saved_batches`, `gaps` and `single_owner`, with a router that is cut off for 75 epochs; simulation `long-outage` and `site-outage` |
| Streamed uploads | An acknowledged batch is in every later answer, and an epoch is complete only with its whole chain of manifests. | History `saved_batches`, `claimed_records`, `monotonic_reports` and `report_times`; simulation `router-stops` |
| Runs and compaction | No row, revision, report or bill changes. A late record is added, and an empty replica copies the runs. | History `equal_revisions`, `final_rows`, `final_bills` and `run_queries`. `require_run` proves that an hour was compacted before the wipes. |
| `top` | It needs no quorum, and names each router that is down or cut off. | History `live_gaps` |
| | Its rates are lower bounds. | Simulation `live-view` only |
| `watch` | A hunt sends each hit once, also for late records and across restarts. | History `hunted_rows`, with SIGTERM at random times. Crashes, receivers and thresholds were **not checked** here. |
| Edge sample | A sample is saved like a record, and replicas give equal estimates for equal samples. | History `saved_samples` and `refusals` |
| | The intervals hold the truth, and all time without samples is a stated gap. | History `sampled_bytes`, by ingress router. Egress fields were **not checked**. |
| BGP tables | A confirmed or once used import applies to every later query, on all shards alike. | History `route_tables`: table *N* gives every address the origin *N*, and imports are backdated at random |
| | Route fields lose no flow. | History `route_totals` |
| | A failed change replaces no confirmed one. | By reading, then on real collectors: **bug 1460** |
| Long-term totals | They include every final epoch, also after its expiry and a wipe. They never exceed the truth, and replicas agree. | History `long_term_totals`, by protocol. Hourly totals and their expiry are only in the simulation `totals`. |
| One signed revision | Of concurrent publishers, each gets a number of its own, also from an outdated directory. All nodes reach the last one. | History `publications`; simulation `revisions`; the scripts of 601 to 613 |
| Live ports | Ports change without a restart, and their bills stay exact. | The scripts of 101, 107, 402 and 407 to 409. Neighbors from an IGP were **not checked**. |
| Upgrade | A 0.6.0 cluster upgrades node by node under load, with equal rows and bills. | The two upgrades below |

`tests/tools/test_history_check.py` has 24 new corrupted histories, at least one for each of the eight new checks, and requires each to be rejected.

## Recorded runs

```sh
scenarios=tools/history_check/scenarios
tools/check_history.py --scenario $scenarios/compaction.toml --output /tmp/history/compaction --dump --shards=2
tools/check_history.py --scenario $scenarios/compacted-expiry.toml --output /tmp/history/expiry \
  --shards=2 --no-check --collector-option=--retention-days=0.0016
tools/check_history.py --scenario $scenarios/flood.toml --output /tmp/history/flood --dump --shards=2
tools/check_live_history --output /tmp/history/upgrade --upgrade-from OLD_PROGRAM
```

| Run | Commit | Requests | Result |
|---|---|--:|---|
| `shards` | `74d82f14` | 4,452 | Passed |
| `compaction`: two shards, 150 epochs, site faults, wipes after compaction | `74d82f14` | 50,641 | Passed |
| `compacted-expiry`: two shards, 260 epochs, of which 138 are retained | `74d82f14` | 61,653 | Passed, without a dump of the truth |
| The live upgrade from 0.6.0 of all nodes, on FRR | `74d82f14` | 17,621 | Passed, with the former checks only. Both releases' commands gave equal results before and after. |
| An upgrade of two shards' collectors, the controllers and the feed, under faults and until compaction | `4e56c6dc` | 75,587 | Passed |
| `flood`, with two shards | `bad9b148` with the fix of the crash below | 6,914 | Passed |
| `revocation` | The same | 5,234 | Passed |
| `new-shard` | `dc3df8e0` | 7,377 | Passed |
| **`compaction`, repeated after the last fixes** | `dc3df8e0` | 88,167 | Passed all checks and the oracle |

The second upgrade used a script that is not kept. It ran the testbed of 0.6.0 and replaced its program file, so that each killed node restarted as the new release.
Routers stayed at 0.6.0, and every sampled answer stated them as gaps. The other scenarios were not repeated.

`new-shard` had stopped testing anything: an unpublished shard is now a draft, so the scenario passed without adding one. It now publishes the shard.

With six concurrent writers, a registration took 2.4 s in the median and up to 26 s. That was not compared with 0.6.0.

## Simulation

At `bad9b148`, seeds from 146000 ran 100 times in each of 13 profiles, and 6 times in `compaction`. With the crash fixed, another 4,200 seeds from 147000 ran in the eight fast profiles.

1. **`simulate 146027 1 long-outage` crashed in the router's packet path,** which ended that profile's first batch. A shed flow of a large flow range took a record from a reserve with the
   capacity 0. Another tester found it at the same time, and `52deeb36` fixes it.
2. **`simulate 147021 1 live-view` fails, and is [bug 1461](bugs/1461-fast-clock-hides-a-stopped-router.md).** A router's clock is about 0.3 s ahead, against a bound of 20 ms, when it stops. By the log, it has then already reported the window in which
   the true time finds it down. The live view has 9 of that window's 20 packets and does not name it. The count is still a lower bound.

## The scripts of the known bugs of 0.5.0

All 152 scripts ran once at `74d82f14`. 138 passed, and **none shows a bug that 0.6.0 lacked**.

| Scripts | Result | Verdict |
|---|---|---|
| 11, 22, 414, 610 | Show their bug | 0.6.0 shows the same four. They are known issues. |
| 103, and 107's `rename_loses_port_counters.py` | Error | They read the marker `revision.toml` where it no longer is. Copies that read the one in `authority/`, and copy the file `revision` to a new host, pass. So do 601, 606, 612 and 613 with that change. |
| 111, 407 | Error | They wait for a router to exit after a clock step, which holdover has replaced. Copies that restart the router themselves pass. |
| 214 | Error | It waits for an address index, which runs have replaced. A copy that waits for a run passes. |
| 701's `broken_access_list.py`, 707 with `--controller`, 713 | Error | They start a controller without collectors, which now waits for their time. Copies that start the collectors pass. |
| 308's `small_replica_serves_stale_bill.py` and `close_on_replica_without_old_epochs.py` | Error | They need a replica that deletes epochs by its own limit, which no longer happens. The second then ends as [its control did](bugs/308-lagging-replica-bills.md) in 0.6.0. The third script of 308 passes. |
