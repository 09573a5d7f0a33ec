# Retention that no clock and no single replica controls

[Admitted time](admitted-time.md) and [expiry objects](expiry-objects.md) have since replaced all of this but the measurement of age.

## Problem

On release 0.3.0, stepping all clocks 20 days ahead for 15 s deleted every epoch and left a retention boundary in
the future, which refused all later uploads. One replica with a small size limit hid what its two peers held.

## Measuring age

We built only the last of these options. The others failed on paper.

| Option | Why not |
|---|---|
| Age from the newest manifest, as in 0.3.0 | Routers date the manifests, and their clocks come from the same source. |
| The median of the three clocks | One bad time source moves all three. |
| Refuse uploads after a step | A replica cannot tell the step that breaks a clock from the one that repairs it. |
| A log of (uptime, wall time) pairs | A clock that is wrong for longer than the retention makes every pair wrong. |
| Count the later stored epochs | After a step, the feed wrote one history for each skipped epoch: 28,800 for 20 days. We use this only for data of earlier releases, which has nothing better. |
| A write time per epoch on a persisted monotonic clock | Chosen. Data is at least as old as the time since it arrived, whatever epoch number it has. |

The clock needs no file of its own: it resumes at the greatest write time in the indexes. Copies carry their age,
because otherwise replacing two collectors in turn would restart the retention period.

## Two replicas decide

Taking the median of the three deletion boundaries is not enough. Replicas delete at slightly different moments, so
the first to delete would refuse long queries all the time, and with one peer dead both survivors would. Replicas
therefore vote first and delete afterwards. A size limit cannot wait for a vote, so it votes at 99% of the limit.

A replica that lacks an epoch which the others serve answers 503. We did not build forwarding between replicas,
because clients already fail over.

## Wall time as an incarnation

| Use | Finding |
|---|---|
| Feed | Controllers ordered incarnations. A lower one now replaces one that has been silent for 2 s. |
| Collector, as known to writers | If all three restarted with earlier clocks, only the routers remembered the higher numbers, and they discarded every acknowledgement. Uploads now carry that number. |
| Collector's catch-up range | It ended at the epoch of the start time. A wiped replica with a slow clock voted on recent epochs, and one with a fast clock blocked uploads while a peer was down. The start time is now derived from the present clocks and the uptime. |
| Router, controller | They are only compared for equality. The controller's cutover time, however, never fell, so one wrong version blocked every release. |

## What the simulation found in the new code

The unit tests passed before each of these runs on a 32-core VM. The counts leave out one coverage check, for paths that a report omits,
which at the time failed in the basic profile too.

| Run | Violations in `storage` | In `clock-steps` | Causes |
|---|---|---|---|
| 1 | 3 in 1,500 seeds | 47 in 1,500 | A read that finished while an epoch was withdrawn was answered after its reopening. A peer that had deleted an epoch could confirm it if the reader lacked it too. A catch-up waited forever for an evicted epoch. The feed missed a step between two ticks. |
| 2 | 0 in 1,500 | 3 in 1,500 | We had argued that reopened epochs need no catch-up, which was wrong. A forward step also exposed the last three epochs to the size limit. |
| 3 | 1 in 1,500 | 7 in 3,000 | A handover's witness vouched for epochs that it had deleted. Evicted future epochs counted as held. |
| 4 | 0 in 1,500 | 0 in 3,000 | |

After run 2 we first exempted evicted future epochs in the checker, because no report covers them. Run 3 showed that
the same gap let an object count as saved with one copy. We removed the exemption and made replicas refuse those epochs.

## Omitting records that arrived before their epoch

Records that all clocks together dated in the future are added to the real epoch when it arrives. We considered
omitting an object whose arrival, computed as the wall time minus its measured age, precedes its epoch. Fences follow that rule.
We did not build it, for these reasons:

- After a wrong backward step of two hours, every correct object appears to have arrived two hours early. The rule
  would hide the whole history. Ignoring a fence hides no saved record.
- A log of the steps does not help. In one history the clocks are right, run two hours ahead for a minute, and are
  right again. In another they are two hours behind, are right for a minute, and fall behind again. Every node reads
  the same wall and monotonic times in both. That minute's records must be omitted in the first history, and are the
  only correctly dated ones in the second.
- Ages are kept per epoch, for its newest object, so the first real upload erases the evidence. They also exclude each
  replica's own downtime, so replicas with equal digests could omit different objects.

Only the third is a matter of implementation. Choosing between the two recordings needs a trusted time source or an operator.

## Separating misdated records

The argument above asks which clock was right. The bill needs less: an epoch must not hold two recordings, and the one
that is set aside must stay searchable. That can wait until the epoch is about to be recorded again, when more is known.

| Option | Outcome |
|---|---|
| Routers withhold uploads after a forward step | Not built. A restart, or a clock that stays wrong, defeats it, and a repairing step would delay reports. |
| A router disowns its records when its clock steps back | Not built. It must keep that knowledge for 20 days, across wipes. |
| Move the records to their true epoch | Not built. Replicas and shards would have to agree on the shift, and final bills would change. |
| Merge prefers one of two overlapping manifests | Not built. Until the real manifests arrive, the epoch looks final, and the export would send it. |
| The later recording always wins | Not built. A wrong backward step would hide the real history. |
| Collectors save a list of the misdated ids in the epoch | Chosen (`e4fd4a7`). The list changes the digest, so replicas agree and every cache is outdated. |

Two rules write a list; [retention.md](../docs/clocks.md#two-recordings) has both. In the second history above, the
first rule sets the one correct minute aside. The clocks are then wrong for longer than they were right, and no bill is doubled.

A review found a false positive in the second rule. A clock that ran behind over two ordinary restarts enclosed the true
process between them. A third process at either end now leaves the epoch undecided (`5bf7a71`).
The same review found that future epochs made the export finalize all time before them.

We also wrote a history check scenario with all clocks 80 s ahead. It passed without the fix, so we dropped it: a replayed
router knows its offset, and withholds its uploads. `tests/cluster/test_misdated_records.py` uploads batches directly.

## Queries at the retention boundary

In the first soak, 92 of 1,492 queries failed because retention withdrew their first epoch while they ran.

| Option | Outcome |
|---|---|
| Restate the coverage after the scan | Not built. A streamed answer has sent it already. |
| A query pins the served boundary | Not built. Other shards need leases, and a boundary that moves back lets a concurrent merge lack its predecessor. |
| Claim no coverage for the oldest 1%, and retain 1% more | Chosen. It needs no message and no state. |

The first minimum was two epochs, which is 4 s in the soak. On an overloaded VM, two runs each had two failures in
five minutes. The minimum is now a minute.

## Not solved

- Two recordings of an epoch stay joined if neither encloses the other, as after a clock that was ahead for longer than its error.
- The protection of the last three epochs across a step is in memory. A replica that restarts with a fast clock, and whose size limit
  holds fewer than four epochs, can delete them.
