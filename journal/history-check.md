# Independent history check

## Problem

The testbed's oracle reads flows once, after the last fault. It cannot see an answer that was wrong
for 100 ms, or two replicas that disagree, and it sends no writes. `tools/check_history.py` was
written separately from the product, from its documented promises, and shares no code with the oracle.

## Method

While a scenario runs, each collector gets three concurrent clients that never fail over:

- A **poller** reads the newest reports and `/v1/epochs` ten times a second.
- A **reader** picks an epoch and runs a *round*: report, per-router counts, revision, a prefix search
  of flows and of records, an indexed address search, records per router, a total, the bill, and the
  revision again. A round is *stable* if both revisions are equal. It also lists customers and versions.
- A **writer** registers customers retroactively, then lists them on a random collector.

Every request is saved with its response, start and end time. Routers' acknowledgements come from
their event log, timestamped on reading. Fault intervals come from the testbed's log and the
scenario, narrowed to when the fault was certainly in effect. After recovery, every epoch is read from
every collector. "Earlier" below means that one operation ended before the other started.

| Promise | Check | Comparison |
|---|---|---|
| An answer reflects a quorum, copied first | `monotonic_rows` | Earlier flows, unchanged records and record counts are in every later answer of any collector. The address index finds what a scan found. |
| | `monotonic_reports` | Within a shard, a report never disappears, loses manifests or records, or stops being final. |
| A saved record survives a crash, pause, partition or wipe | `saved_batches` | Later counts, in total and per router, reach the sum of the acknowledged batches. |
| A registration is saved on a quorum | `registrations` | An acknowledged or once listed customer is in every later list and bill; no other appears. |
| Versions are immutable, and saved before they are sent | `versions` | Listed versions stay and do not change; every record's version is listed. |
| A cut-off replica refuses; no answer omits a shard | `refusals` | No status 200 from a partitioned replica, or while a required shard has two faulty replicas. |
| Equal revisions have equal content | `equal_revisions` | Reports, and all rows of stable rounds, across replicas and time. |
| No flow is recorded twice under one version | `single_owner` | One router per flow and version, in epochs whose routes the version was planned for. |
| Duplicates are flagged and removed | `merged_rows` | One row per flow, equal to the sum of its records' contributions; a `duplicate` contributes nothing. |
| Counters are never too high | `true_counters`* | Every row of every search, and each flow's sum over the run, against the truth. |
| A router keeps its budget and reports refusals | `budgets`, `overflow_gaps` | Queried records per router; a retained share below 1 implies counted refusals. |
| Coverage is published within 30 s | `report_times` | The first report arrives between 0 and 30 s after the epoch's end. |
| A report never claims what is not held | `claimed_records` | Later queries return at least the reported records. |
| | `claimed_coverage`* | Later searches lack no flow of a path with coverage 1, and at most six standard deviations more than partial coverage allows. Likewise for an answer's own summary. |
| Every path is reported | `listed_paths`* | With a complete history, every true path is listed. |
| A faulty router is an explicit gap | `gaps` | Every revision lists each router that was down, paused or is still cut off. |
| Bills are the merged flows' bytes | `billing` | In a stable round, billed bytes equal queried bytes, unless the row declares a missing epoch before recovery. |
| Faults cost only time | `statuses` | Only documented errors occur, and none after recovery. |

\* Needs `--dump`, so it does not run at Suvara scale.

`tests/tools/test_history_check.py` corrupts a consistent history in 35 ways, at least one per check.
The tool prints each check's number of comparisons, which shows what a run did not exercise.

Not checked: process memory, the accuracy of refusal counts, retention, key rotation, draining,
withdrawals, 95th percentiles, IPFIX, clocks beyond their bound, and power loss (a killed process
keeps its page cache). Row comparisons cover one prefix, with about 800 flows per epoch outside
surges. The truth is the testbed generator's.

## Commands

```sh
scenarios=tools/history_check/scenarios
for name in wipes fence feed surge no-leader; do
  tools/check_history.py --scenario $scenarios/$name.toml --output /tmp/history/$name --dump
done
tools/check_history.py --scenario $scenarios/shards.toml --output /tmp/history/shards --dump --shards=2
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
| `2020c73`, the last change to the product | The six small scenarios, with the digit 7 appended to each seed | All passed. |
| `2020c73` | Suvara with faults, seed 55021, 26,178 requests | All applicable checks and the oracle passed. |

## Mistakes in the check itself

- `refusals` required the answering collector's shard to have a quorum for `/v1/customers`, which
  shard 0 serves. It now requires shard 0 for registrations, and every shard for queries and bills.
- Reports were ordered across shards. Shards receive manifests separately and a report may
  understate, so the order is now checked per shard. Finding 1 still fails the `shards` history.
- Pollers gave up on a report when the next epoch ended, which exaggerated the delay of late reports.
