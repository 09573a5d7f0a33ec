# Four unexplained observations, examined

By a developer (a model), with an optimized build of `63505d0` on two cores whose load average was between 20 and 120. None led to a change.

## Clients that exited with 1 in the soak

[soak.md](soak.md) left 7 of 5,800 commands unexamined. A run of three minutes with six routers also had 7, of 279. All were
refused connections on all three collectors, in the 3 s after the testbed had written its summary and stopped them. The tool calls a client
every 0.5 s until the testbed's process ends. No command failed earlier. The truncated response of 0.4.0 did not recur; a collector that is
killed in the middle of a stream gives that error by design.

## A second report that never became final and measured

In [walk-bounds.md](walk-bounds.md), the benchmark waited for a report with a `byte_coverage`. A capture drop, which 25 copies on one
host make likely, leaves that null for good, so the wait could not end. `930375e` changed the wait. That is an inference, because those reports were not kept.
One copy of `bench/router/link_events/run --epochs 2` printed both epochs. Its comparison with the traffic was useless at that load: the first epoch had 28% of the
planned bytes, and the second 110% and 200 further flows, presumably because the sender fell behind.

## Long searches without derived data

This was not run again. The 254 s of [old-epoch-layout.md](old-epoch-layout.md) are the merges of 21,600 epochs, at 12 ms each on a saturated
machine. A search merges each epoch that has no overlay, and saves the result, so it is slow once, and its answer is the same. Making it faster is speed work.

## Status 503 for a minute after one link between collectors was cut

Seen once in a cluster test under load. With the same cut, 4 of 8 `status` commands in 25 s failed with "no quorum", and successes lay between and after the
failures, so no state was stuck. Two of the four named the intact peer as silent too. A quorum read ends after 0.4 epochs without progress, at most 4 s,
so short test epochs on a starved host reach that timeout, and after the cut no second peer can answer instead. The logs of the first case show the same messages and
no lost catch-up, but cannot prove that it had the same cause.

At a load average near 60, `test_shard_addition.py` failed with an unoptimized build, with and without this round's changes to replication: all three caught-up replicas of the
added shard answered "no quorum". The same timeout may explain that, but this was not shown, and the test was not run on an idle machine.
