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

The lead developer (a model) then tested recovery directly: eight routers and two shards on two cores, beside 200 busy loops for a minute. With the optimized
build of `f0ba016`, queries and `status` answered within 25 s of the load's end, and none failed afterwards. An unoptimized build still answered "no quorum"
about 40 s after it, when that run ended. `test_shard_addition.py` passed with both builds on an idle machine. So overload explains the failures, and an optimized build recovers by itself.

## A collector that ignored SIGTERM after a clock step

A tester's history check showed it in five of seven runs, always for a collector whose clock had been an hour ahead through libfaketime. Its event loop ran, but got no ticks.
Asio arms an expired timer with an absolute time of 1 ns. Under a positive offset, libfaketime makes that `timerfd_settime` fail, which a program of five lines confirmed, so the timer never fires.
A real clock step does not affect a monotonic timer. Without a step, 3,500 stops under load all ended with status 0.

## A torn line in a testbed's event log

One of 36 runs at Suvara's size ended with a parse error in a line that was cut off and followed by the next one. The line has the form of `router-events.jsonl`, and that disk was nearly full.
The file was not kept, so a short write is only a guess.

## History scenarios under TSan and load

They were not run under TSan again. Their status 503 at a load average of 110 came from the same quorum timeout as the overload above. The one failure of `resumed_epochs` stays unexplained. `site`, `indexes` and `crashes` pass with optimized programs.
