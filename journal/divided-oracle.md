# One verdict from many hosts

## Problem

The oracle had never given a verdict at the design target ([bug 30](bugs/30-worker-without-summary.md)). One worker listed about 3 million
paths twice per epoch, visited every flow even for a sample, kept five bitmaps over all flows of the run per thread, and knew only its own
routers' acknowledgements. The aim was a verdict within 3 minutes of the last epoch. The hosts have no channel but the product's API, and
their results, which are copied to one machine afterwards, must fit into 40 MiB.

## Dividing the rows

| Division | Judgment |
|---|---|
| By epoch | A skewed clock moves packets between epochs, so a flow's counters must be summed over the run in one place. |
| By a new hash filter in the collectors | It would add a product feature for the testbed alone. |
| By a list of addresses | A long list costs about 16 CPU seconds per epoch of 120 million rows, for each worker. |
| By a range of client ports | Chosen. The filter exists, and the port is independent of path, size and time. |

A port filter still scans the epoch: 0.09 to 0.14 CPU seconds for 4.3 million rows, on a loaded machine. Seven epochs of 130 million rows,
read as flows and as records, thus cost the collectors about 45 CPU seconds per part. So there are at most 16 parts however many hosts
run, and 48 reads at once, below the 64 searches that a collector accepts. The oracle used to send a search before each read to find a live
collector. It now retries the read itself.

## Checking the reports

A partial coverage is refuted only beyond six standard deviations, so a sixteenth of a path's flows refutes little. The claims and all of a path's
sampled flows must meet in one place.

| Option | Judgment |
|---|---|
| Each worker checks its own flows against the report | It loses that power, and lists every path 16 times. |
| Workers write tallies for all paths | About a million tallies per epoch exceed the size limit. |
| Workers list disjoint egress routers and write all claims | The same: 2.5 million claims per revision. |
| Workers write the ids of their missing flows to a few egress routers, and one observer lists those routers' paths | Chosen. The collecting command derives the tallies from the scenario again. |

The egress routers are drawn by demand for each epoch, enough for 50,000 paths: 14 on the design target's hierarchy and dense network, and 21 on its mesh.
This is weaker than a listing of all paths in one respect: an overstated claim on an unlisted path is found only if it also falsifies `min_coverage` or the
refusals. `--check-egresses 0` lists all. The earlier attempt at this size checked one flow in 4,096, and this one checks one in 64.

One check became stricter. With a sample, a report's refusals were compared with the sample's missing flows, so they could be too low by the divisor.
They are now scaled, with the same six deviations.

Hosts read at different times, and a late batch could make their results disagree. Each therefore records the revisions of the rows that it read, and a
difference fails the run.

## Does it still catch violations?

Every case of `oracle_test.cc` runs whole and in 64 parts, of about 60 flows each. `collection_test.cc` passes violations through the result files.
Three runs of real processes on six workers, with one flow in two, had faults beyond the guarantees:

| Fault | Verdict |
|---|---|
| The controller plans with overlap, and the oracle is not told | Flows recorded twice under one version |
| All three replicas are wiped after the second epoch | Acknowledged records not read back; claims, `min_coverage` and refusals refuted |
| All three replicas are down for 42 s | No violation, with reports after up to 41.7 s |

The last used to count as late. Dropping the deadline during an outage would also excuse a report that never comes, and a brief outage would excuse any delay.
The deadline is now the outage's end, plus its length for the spools, plus 30 s. Epochs that end after the outage get no allowance.

A review found that this passed two delays which release 0.6.0's oracle caught. An outage of one shard excused all shards, although in a run
with one of two shards down for 38 s the other reported after 1.2 s. And an outage of 1 s that began 28 s after the epoch restarted the 30 s.
The deadline is now the earliest of any shard, and an outage only suspends it and adds its length.

`test_testbed_hosts.py` shows the budget and the gap of a faulty router, by collecting a run against a changed scenario.

## What the polling costs

CPU time of one collector with a report of 1,000 routers and 2.5 million incomplete paths. The figures include about 0.5 s per second of other work.

| Request | CPU seconds | MB |
|---|--:|--:|
| 100 polls before the report exists | 0.01 | 0 |
| 100 polls of the summary, about one epoch's worth | 0.4 | 8 |
| The paths to 14 egress routers | 0.15 | 7 |
| The 1,000 worst paths, which now give `min_steady_coverage` | 0.08 | 0.2 |
| All incomplete paths, as before for each revision and twice at the end | 3.75 | 314 |

A replica of release 0.6.0 used 94 to 166 CPU seconds per epoch at the design target. Only the observer polls. The other hosts cannot know when the last close has
ended, so they wait 30 s before they read.

## Rehearsals

All ran on one shared machine of 32 cores.

| Run | Result |
|---|---|
| 36 workers, 1,000 routers, four shards, a flow scale of 0.03, three epochs and a partition, at a load of up to 540 | All promises held. Results were ready 80 s after the last epoch, and took 3.7 MB, of which the observer had 1.3. |
| One worker of the design target, with seven epochs | It started its routers after 6 s. |
| Collecting three epochs against the design target's traffic | 3 s |
| Six network namespaces with host names, and one site's link removed from outside | All promises held. This kernel has no netem, so there was no delay. |

## On 36 hosts

The first run of the design target had six epochs and three sites 80 ms apart. Workers started within 14 s, and the replay lagged by at most 1 s. The 15 parts
that were collected took 17 to 30 s to check, so they were ready 60 s after the last epoch. They had 2.4 million flows per epoch and no violation.

Two things went wrong. The observer's result was not copied, which lost the reports' check and the timeline. Now every host that checks a part also stores the timelines and
versions, and the collecting command sums the parts that it has. The observer's result could not be made much smaller cheaply: its path hashes alone take 0.4 MB per epoch.

Also, a replica stores 1.1 GB or more per epoch, and disks of 8 GiB filled up. `testbed-prepare` now states an estimate.

## Where the time goes

The kernel has no per-process account of waiting for the network, and its account of disk waits is off by default. The table therefore divides each host's cores, as
the measurement of release 0.6.0 did: the CPU clocks of the role's processes, and `/proc/stat` for the rest. "Sending" is the busy time that no process of the testbed has. On a shared machine that is
mostly other programs, 99% in the rehearsals, so the table means something only on dedicated hosts.
