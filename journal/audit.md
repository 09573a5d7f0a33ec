# Audit of release 0.5.0

Issues 23, 26 and 27 are resolved; 22, 24, 25 and 28 stay open. Bold numbers and the first column name the issue.

## Misses
- **24:** under events the worst path is 0.37 in the median, 0.39 below offline on incomplete plans, mainly because evicted ranges cannot be claimed. No insurance stage. `simulate 44463 1`, `109473 1` and `218219 1` keep a plan with a gap despite ample budgets; cause unknown.
- **25:** no 21-machine run, 15-day figures, ClickHouse or testbed CPU comparison. The pipeline is not simulated. The bill snapshot, faster failover and the 600 MiB run are only in 49ddd5d.
- **22:** port counters cost 500 ns. NAT to an address first used during an outage counts twice. At an ingress that changes ports and fragments, packets with equal identifications can go to the wrong flow. Differential seed 105 of 300 sometimes has an extra translation record. Older live cluster tests are unbatched.
- **28:** no TSan, fuzzers, clean root or alternating timings except capture. Both soaks fail on memory: an hour on etcd only, 16 final minutes also on collectors and controllers. Docs grew to about 43,000 words.
- The oracle reported one promise 4 violation. It ignores `routed_intervals_us`, which appears to explain it; not fixed. `check_run.py` fails 4 of 30 fault scenarios on unlisted paths, as in 0.4.0.

## Resolved, with limits
- **23:** etcd drops a revoked controller's open connections only at the documented restart. Export power loss is simulated in unit tests.
- **26:** classes missed 3.87% and overlap 3.17%, so the option is removed. Without first epochs it is 3.36% against 3.44%. Run with 100 routers, not 400 or 1,000; 5 of 1,500 seeds failed with it.
- **27:** `--intervals` of a closed month is still recomputed.

## Targets
24 used 200 routers; 24, 26 and distant_sites are single runs of development builds on a busy VM.

| Issue | Target | Measured | Command |
|---|---|---|---|
| 22 | All packets recorded at 14 cores | 100% (0.4.0: 29-37%) | `shared/tools/measure_batched_rate.py ... 14 batched` |
| 22 | 100 ns of process time | 81-104; 90-116 on a busier host | The same |
| 22 | Within 3 points of empty filters | MISSED: 3-8; 15-19 with two named ports | `bench/router/live_rate/run` |
| 22 | 4 times less CPU than nfpcapd | 18-23 at 14 cores; 3.6-4.1 at one | The same |
| 24 | No events: 0.03, 1 point, 2% | 0.018, 0.22, 0 | `bench/testbed/suite/run --set steady` |
| 24 | Worst path within 0.05 of offline | Complete plans 0; MISSED for incomplete ones: 0.39 | `--set reporting --seed 3098` |
| 24 | Complete plans miss 0.01% | MISSED: 0.28%; hierarchies 0.15% | The same; `--set hierarchies` |
| 24 | Regret 0.2, at worst 1 | MISSED: 0.48, 3.0; cap 0: 0.86, 3.2; overlap: 2.8, 4.6 | `--set reporting` |
| 24 | Extra records 5%, at worst 20% | MISSED: 5.5%, 36% | The same |
| 24 | A version in 1 s, 1,000 routers | 0.4-0.95 s; MISSED under overload: 1.5-2.9 s | Model, `bench/controller/control` |
| 25 | One address, 0.3 s | 0.22 s, worst 0.31 | `bench/collector/distant_sites/run full-epochs` |
| 25 | Paused replica, 1.5 s | MISSED: 2.3 s | The same |
| 25 | Acknowledgement, 0.2 s | 0.11 s | The same |
| 25 | Small search, 2 times | 1.03, but worst 4.5 | The same |
| 25 | Refill, 250 MB/s | MISSED: 126-164 | The same |
| 25 | 64 KiB per hour or row | Rare addresses 32 KiB; MISSED for others: 175-385 per row | `bench/collector/long_search/run` |
| 25 | AS grouping, 3 times; disk +25% | 2.4-2.8; MISSED: +28% | The same |
| 25 | Twice DuckDB | 8 times or more; MISSED for a frequent address: 0.2 cold, 1.5 warm | `measure_sorted_parquet.py` |
| 26 | Median 0.1%; a fifth of the default | MISSED: 4.8%; in 4 of 12 scenarios | `compare_modes.py --seed 2242` at 26b2333 |
| 26 | Extra records 5%; router 10% slower | MISSED: 9.6%; 28-41% | The same; `packet_path_benchmark classes` |

## Checks
At 1b00e66: history checks passed (20 small runs, FRR, Suvara's size), as did the 0.4.0 upgrade once two new fields were ignored. 120,100 seeds broke no promise. Unit tests, ASan, UBSan and lint passed. 398 of 399 pytest cases passed; the other had a wrong expectation, replaced after review. One later fragment fix got only the live tests. CI's stages ran separately; I estimate 45 minutes.

Changed fault tests: test_revisions.py's expectation (above); test_export.py now fails whichever replica serves it; the promise 1 checks exempt `unreachable_routers`; the simulation exempts an object from a restored spool.

The last review covered only part of the diff. Left: open bills are encoded to JSON and parsed again, and each merge parses every manifest for `key_changes`; neither was timed. Two refactoring commits followed, checked by their modules' tests and clang-tidy.

[history-check.md](history-check.md) and [soak.md](soak.md) have the runs. On two cores, the build took about 9 minutes, the unit tests 1.5, pytest 17.6
and the sanitized tests 8. The sanitized build and clang-tidy add about 15 CPU minutes each, which overlap with pytest.

The collector's changed expectations (null coverage with a missing epoch, the tests of the former merge scheduler) and two exemptions of
the history check (the `repair` step and `clear_added_fields`) had no separate review.

# Audit of release 0.4.0

## Problem

Release 0.4.0 replaced the merge rules, the coverage bounds, the controller, live capture and retention at
once. This audit was written separately from that code. [history-check.md](history-check.md#release-040) has its
history checks and the upgrade. All runs shared one 32-core VM with other work, at load averages from 10 to over 2,000.

## Soak

`tools/run_soak.py --output DIRECTORY` runs 16 routers with epochs of 2 s, a fault and a link change every other
epoch, retention, and a client. A restart would hide a leak, so some nodes of each role are only paused and
partitioned. The tool compares each resource's medians in the second and the last quarter.

**No run has passed.** [soak.md](soak.md) has the fixes that followed these first runs, and the result of a full hour.

| Commit | Minutes | Result |
|---|--:|---|
| `4173e5c` | 8 | The testbed could not replace a wiped etcd member within 60 s, for an unknown reason. The tool now kills members instead. |
| `bc06d73` | 48 | 1,440 epochs and 720 faults. **All three controllers exited** in minute 47. |
| `667b807` | 46 | One controller exited with the same error in minute 44. We stopped the run. |

| Largest increase at `bc06d73` | Second quarter | Last quarter | Verdict |
|---|--:|--:|---|
| A collector's anonymous memory | 171 MB | 268 MB | **Grows** |
| Its descriptors | 63 | 63 | Flat |
| Its disk | 84 MB | 86 MB | Flat |
| A collector's mappings | 343 | 334 | Flat |
| A controller's anonymous memory | 5.5 MB | 6.5 MB | Flat |
| A router's anonymous memory | 3.8 MB | 4.2 MB | Flat |
| etcd's database | 1.0 MB | 1.4 MB | Flat |
| etcd's anonymous memory | 56 MB | 63 MB | Just above the limit |
| Report delay, as the testbed sees it | 0.43 s | 3.17 s | **Grows** |

- **The controllers** each exited with `flow_count is -nan`, within 4 s of a link failure. By the code, the
  rates of an unused access link decay to denormal numbers in about 360 epochs. When its traffic returns,
  `reconcile_access_links` divides by them. No other test runs that many epochs. `2a90df1` fixes that division.
- **The collector's memory** also grew in the run at `667b807`, from 190 MB after six minutes to 258 MB after 30. The
  cause is unknown. The request rate is not constant, as the next item explains, so it need not be a leak.
- **The report delay** is an artifact. The testbed keeps polling every past epoch, and a deleted one took 14 ms.
  In minute 35 at `667b807`, it measured 2.8 s, while a client that polled only the latest epoch measured 0.29 to 0.34 s.
- 92 of 1,492 queries failed. One collector logged 87 times that retention had deleted a query's first epoch, as documented.

## Changed tests

The review covered the changed fault tests, oracle checks and simulation checkers since `95260ff`. The retention
tests and the oracle are as strict as before, or follow an intended change. These were looser:

| Change | Outcome |
|---|---|
| The simulation excused any object that one replica had synced while its clock was ahead, and any retention boundary in the future. | Narrowed in `daa08eb` |
| New random draws made the six regression seeds replay other schedules. | The test was deleted. |
| A test that a new leader moves few flows, and the steady shared scenario, were removed. | Restored in `4734886` |
| The random merge and planner tests halved their seeds. | The merge test has 80 again. |
| A new churn test's limit rose from 1% to 5% after it failed. | The generated scenario has 1% again; 36 runs at `7edca00` missed at most 0.61%. `small-realistic` remains an expected failure between the two. |

A second review covered `49c1a31` and the commits from `d09836b` to `a0d45e4`. It accepted each of these changes:

| Change | Reason |
|---|---|
| A simulated loop takes a third of the path delay per hop instead of half (`49c1a31`). | The former delays broke a documented assumption. |
| The storage checker accepts the withdrawal of an epoch that a wrong clock filled before an expired one (`0495f57`). | This is looser, and docs/retention.md states the loss. The checker now examines every withdrawn epoch instead of the newest. |
| The simulated disk keeps an empty file that was synced. | A real disk does too, and the retention marker is such a file. |
| The crash test takes the claimed ranges from the manifest instead of the version. | Tables can now withdraw ranges. A new assertion allows no other difference. |
| A test of the capture ring sends 40 packets per round instead of 60. | On a slow machine, clock records overflowed its ring. The ring still wraps. |
| The live forwarding test starts its routers after the first version (`7ad1798`). | It needs a plan that divides the flows among three routers. No assertion changed. |
| Stored data of every earlier release must state a `min_coverage` of 0. | Those routers did not see discards. Rows, bills and `min_listed_coverage` are checked as before. |
| The history check lets `ingress_routers` change, and excuses old collectors during an upgrade. | The documents state the first. The second covers only their pending answers and their bounds; their rows are still checked. |

Reading those commits also found four defects, none of which was reproduced before its fix:

| Defect | Fix |
|---|---|
| After two restarts of a router and a backward clock step, collectors could list the true records as misdated. | `5bf7a71` |
| After clocks had run ahead, the export skipped the real epochs up to that time. | `9df7cae`, for steps of more than an hour |
| At a router with NAT, a departure that was read before its arrival made a translation record, which could remove the row of an untranslated flow. | `efb339f` |
| A replica that was catching up could take an outage for the time before the deployment, and overstate the measured coverage. | `fcd5f26` |

## Simulation

| Profile | Seeds at `b0b926c` | Failures |
|---|--:|---|
| `basic` | 27,500 | None |
| `storage` | 27,250 | 11544 counts one packet twice. 13282 leaves 0.002% unassigned after the faults. |
| `clock-steps` | 27,000 | 12912, 13290 and 19589 acknowledge a version with one copy. 3338, 7562 and 12836 hide an epoch that wrong clocks dated in the past. 5137 omits a saved batch after a backward step, two size limits and an old disk. |

[simulation.md](simulation.md#the-nine-seeds-of-the-audit) traces these nine seeds; 100,200 seeds passed afterwards. An earlier run of 3,000 `clock-steps` seeds at `9387b1c` had three failures, of which two were traced:

- Seed 2943 counted a packet twice, which looked like a fault of merge. But the simulator had given the last three hops of
  a looping packet 1.5 path delays, against the assumptions. `49c1a31` corrects that.
- In seed 2660, a collector saved a version again in an epoch that both peers had deleted, and took that for a
  quorum. The peers had copies 0.4 s later.

## Sanitizers, fuzzers and installation

| Check | Result |
|---|---|
| ASan and UBSan, all unit and simulation tests | One signed overflow, which only a test reaches; fixed in `a0d45e4` |
| TSan, 99 cluster tests with live capture, queries and faults | No report between two accesses of our code. Three reports lie inside libcrypto's handshake, probably because TSan cannot see that library's atomics. Four name a finished thread; the one examined is the testbed's replay thread. |
| Seven fuzzers, ten minutes each on four shared cores, at `9d7de8f` | No finding in 0.4 to 57 million inputs each. The capture fuzzer had not compiled since the source tree moved. |
| Live capture on Debian's kernel 6.1 | 41 of 41 tests |
| The package, in a root without systemd | 0.3.0 installs, 0.4.0 upgrades it and starts a collector with its configuration, and a purge keeps that configuration. lintian reports no error. |
| A clean Debian 12 root without `../shared` | `scripts/demo` passes. `scripts/test` passes 35 suites and 345 cases, and skips 8. |
| `bench/router/link_events/run --epochs 9`, six copies, three with the feed stopped | All 54 epochs had `min_coverage` 1 and a byte coverage, with no flow missing or overcounted. The worst customer lost 1.9% in one epoch, and at most 0.75% in the others. |
| `rings-realistic.toml` | No violation; 1.9% of the worst epoch's flows and 1.3% of the bytes were missing. |

## Limits that remain wrong results under default settings

These come from rereading the user documents. Each is stated there.

| Limit | Effect |
|---|---|
| A transit router with NAT is down or cut off, or has shed a translation record. | Its packets count under two keys, so totals and prefix bills are too high. |
| A tunnel between two routers crosses another network, or is less than a second old. | Its outer packets also count as a flow. |
| A sender varies the TTL of otherwise identical packets, or a router has too many such packets to check. | Its flows' bytes and its prefix bill are too low. |
| A link loses less than about 0.4% of its packets. | Flows can be missing although the bound is 1. |
| Routers of two releases mix. | A flow that moves between them keeps one owner's counters in that epoch. |
| A clock stays wrong for longer than the size of its error, or a router restarts in the repeated epochs. | Those epochs keep both recordings, so their rates are too high. |
| A wrong clock dates records before an expired epoch. | They are saved, but not served. |
| A router is not restarted before an added shard begins. | Its records are refused, and reported as a gap. |
| The export's host loses power, or a late batch lowers a counter. | The export omits up to 32,768 flows, or keeps the higher counter. |
| A controller's key is revoked. | etcd refuses its new connections, but keeps an open one until that member restarts. |

Packets from outside with the addresses of two tunnel endpoints went unrecorded without a gap; `36c52f7` fixes that.
