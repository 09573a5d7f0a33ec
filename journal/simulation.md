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
