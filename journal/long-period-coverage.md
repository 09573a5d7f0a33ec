# The coverage of 15 days

## Problem

Every search states its period's coverage. A replaced replica restores objects but no summaries, and computed each missing
one first: it did not answer within 100 s for 12,000 tiny epochs. The target is 1 s for 21,600 epochs of 400 routers, where one
report takes about 0.8 CPU s.

## Options

| Option | Verdict |
|---|---|
| Compute summaries faster | It would need a factor of 17,000. |
| Store summaries as replicated objects | Not built. Each revision would add an object, which changes the digest that the summary depends on. |
| Copy summaries from another replica, and accept those whose digest matches the local objects | Built |

An overloaded network can have a gap per router and epoch, which is 8.6 million gaps. They do not fit in the summary cache, so a
replica keeps the sums of blocks of 64 epochs and prepares them in the background.

## Results

`TMPDIR=/dev/shm bench/collector/long_coverage/run` with three real collectors and synthetic summaries, on a 32-core AMD EPYC VM, in
three runs. The first request is sent as soon as the replica is healthy, before the background thread has done much.

| Seconds | 20 gaps per epoch | 400 gaps per epoch |
|---|--:|--:|
| Later requests (medians) | 0.10–0.23 | 0.10–0.17 |
| First request after a restart, one thread (4173e5c) | 0.70–0.75 | 1.6–2.0 |
| First request on a replaced replica, one thread | 1.11–1.25 | 4.6–5.5 |
| First request after a restart, four threads (71dd6a4) | 0.19–0.31 | 1.24–1.27 |
| First request on a replaced replica, four threads | 0.46–0.63 | 1.9–2.1 |

The last two rows are from another VM of the same size, which also ran other tests, so part of the gain may be the machine's. The target
is missed only by the very first request when every router has a gap in every epoch. The files were in memory; a cold disk was not measured.
