# The whole-system simulation

## Blocking calls on one thread

Quorum reads and etcd requests block inside executor tasks. Running such a task atomically would hide
the interleavings that matter, such as a leader deposed between two requests. Threads with a handoff
would be slow on a loaded machine. Each executor is therefore a `ucontext` fiber.

The first fiber stack had 120 KiB. Query code keeps larger frames than that, and the overflow showed up
as a crash in `free` and as a convincing "corrupt manifest" violation, which I first tried to explain as a
store bug. Stacks now have 1 MiB. A seed takes about 0.1 CPU s and its profile is flat.

## What it found

The first 200 seeds passed. On a 32-core VM, 499 of the next run's 84,000 seeds failed, for three reasons:

| Seeds | Violation | Cause | Fix |
|--:|---|---|---|
| 185 | A router exceeded its budget | It restarted with its clock set back, and recorded an epoch that the former process had exported. | A new process skips any epoch that may have ended in true time, and a process with a known clock error uploads only after the true end. A marker on disk was the first idea, but a wipe or a power loss defeats it. |
| 305 | Coverage never returned to 1 | Plans kept gaps of 1e-10 to 1e-8, which the controller's tolerance of 1e-6 called full. Reports are exact, so they listed a gap forever. | The controller treats a gap of one hash as a gap. |
| 9 | Two records under one version | A key rotation was published while an earlier version was unreleased. A router that had both used the new key for the earlier version's ranges, and one that had missed the rotation used the old key. | A rotation waits until one version is in force, and moves no range. |

One seed of the last kind seemed to involve no rotation, because the version's cause was `drain`.

With the fixes (`2020c73`) and no change to the seeds, faults or checkers, seeds 0 to 99,999 pass:
`seq 0 250 99750 | xargs -P 32 -I{} build/simulate {} 250`, in under nine minutes.

## Seeds are not regression tests

The test `PassesTheRegressionSeeds` ran six seeds that had exposed these bugs: 1859, 9190, 10347, 10355, 10480
and 15462. A seed reproduces a schedule only with the same code, because any added message or fault shifts
the later random draws. The seeds no longer replayed their original schedules, so we deleted the test.

## The nine seeds of the audit

The seeds reproduce only with the compiler and commit of the [audit](audit.md), so we traced that binary with gdb.

| Seeds | Cause | Fix |
|---|---|---|
| 11544 | Replicas lost their retention marker in a power loss, and merged an epoch without its deleted predecessor. The simulated disk wrongly dropped synced empty files, but the real code had the same window: it deleted first, and removed the old marker before writing the new one. | The marker is synced first (`3841fe8`). |
| 12912, 13290, 19589 | A quorum write ended like a read, which ignores withdrawn epochs. | It needs a peer that holds the epoch. |
| 13282 | A gap of 0.002% was worth less than the controller's cost of a version. | The control objective charges for any planned gap. |
| 5137 | **The checker.** A wiped replica's size limit passed an epoch that it had not restored. No directory was removed, so the checker still counted its copy. | A boundary deletes every earlier epoch. |
| 3338, 7562, 12836 | **The checker.** A wrong clock filled an epoch of two hours or 20 days ago, after a replica had voted that a later one had expired. Votes cover all earlier epochs. The checker accepted that whenever a later epoch was withdrawn too, because it examined only the newest. | It examines every withdrawn epoch, and excuses exactly this case. |

Both checker changes were reviewed separately. We looked for a fix of the last case in the system. A replica could take back a vote
that no peer shares, but its peers may have counted it by then.

Our first guess for 11544 was wrong: a batch that an added shard never received. That could count a packet twice too,
so such batches now go to the added shard first.

Writing the marker first left files behind when a replica was killed in between, which a cluster test noticed. Completing
the deletion then failed about 0.5% of the `clock-steps` seeds: a stale size entry made retention remove absent directories.

## Cost of a seed

A seed now takes about 0.3 CPU s, and makes 1.4 million allocations. Planning has 44% of them and reports 20%, and no
call site has more than 4%. Only `Selection::build_bitmaps` stood out, with 8% of the time; it now fills whole words.

With AddressSanitizer's runtime preloaded into an uninstrumented build, four seeds took these CPU times, in one run each:

| Variant | CPU seconds |
|---|--:|
| No sanitizer | 2.4 |
| Its allocator and interceptors | 8.8 |
| Without clearing a fiber's stack shadow at each switch | 6.9 |
| Also without allocation stacks | 5.5 |
| Also with a quarantine of 16 MB, which we did not keep | 5.9 |

One call drew random numbers in two of its arguments, so g++ and clang replayed different schedules. Both now use that of g++.

## Runs after these fixes

| Code | Profiles | Seeds | Failures |
|---|---|--:|--:|
| With `3841fe8` | `storage`, `clock-steps` | 44,000 | 0 |
| With `d06017c` and the new merge rules | All three | 38,800 | 0 |
| `7e92d58`, with the new controller | All three | 40,200 | 0 |
| The release build of `7edca00`, seeds 0 to 33,399 | All three | 100,200 | 0 |
