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

## Saved blocks

The replaced replica still had 8.6 million gaps parsed twice, serialized, sent and added, only to get 338 block sums that its peer
already had. Replicas now save each block in a file, and a replica that lacks one fetches the block. It copies the summaries behind it in
the background, because the ends of a period need them, and they would otherwise vanish once all three replicas had been replaced.

The two benchmarks became `bench/collector/long_period/run`, with 400 gaps per epoch and real batches. These are three runs on tmpfs, built by
clang with -O2, with all three collectors on four cores of a busy VM. The earlier rows had more cores, so this is not a paired comparison.

| Seconds | First request | Later requests (medians) |
|---|--:|--:|
| Restarted replica | 0.14–0.26 | 0.12–0.18 |
| Replaced replica | 0.47–0.52 | 0.13–0.15 |

No replica has summaries after the restore of a backup without caches, which is what the documented backup was. It now keeps all
caches except the merge results. For the remaining case, a long request computes reports for 2 s and counts the others as pending. That has a unit
test, but was not timed at full size.

## Epochs before the deployment

An epoch without a report counted as coverage 0, so `--from 1d` on a new cluster stated a measured flow coverage near 0. Omitting all leading
epochs without a report would overstate a period that starts in an outage or before the retention limit. They are therefore omitted only if
nothing earlier is stored and nothing was ever withdrawn. The first version asked only the local store. A review showed that a replica which is still
catching up would then mistake an outage for the deployment's start, so a quorum read confirms it.
