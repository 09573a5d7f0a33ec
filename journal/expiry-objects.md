# A replica deletes only what has expired

## Problem

In 0.6.0 each replica deleted by its own limits, and the shard derived a boundary from those deletions that could also fall again. That needed rules for
repeated, future and reopened epochs, and a full disk still deleted one of two copies ([17](bugs/17-size-limit-deletes-second-copy.md)).

## Decision

A replica that finds an epoch beyond its own limits and those of a peer saves an expiry object. That object is replicated and repaired like any other. The boundary
is the latest such object, and only rises. Nothing else deletes an epoch. The [handover](handover.md) is unchanged.

A peer of 0.6.0 still deletes by its own limit, so the votes stay in the messages that it understands. Its markers of unexpired deletions are ignored after the
upgrade, and the replica copies those epochs again. A marker without an expiry object counts as one vote.

## Options

| Option | Why not |
|---|---|
| Save each replica's vote as an object | A saved vote cannot be withdrawn. Two wrong limits on different days would delete everything, although each was corrected at once. An idle shard would also fill with votes, and a full disk could not save the vote that frees it. |
| Let a replica delete what both peers hold | That is the former rule. It needs a boundary per replica, and comparisons that a wipe voids. |
| Delete on a full disk | Bug 17. |

## Checks

The simulation checks that a replica deletes only epochs beyond two replicas' limits, which the injected bug `kSingleRetentionVote` fails. Its durability checker no longer
excuses a replica's own limit. `storage` passed 160 of 160 seeds, and `clock-steps` 157 of 160. In the three others, `reset-clock` had removed a marker from the future,
which is its purpose, so the checker now allows that. Another 160 seeds of each profile then passed.

Three real collectors were upgraded one by one from 0.6.0, after one of them had deleted an unexpired epoch. The upgraded replica copied it back, all three served
it, and it expired with a second limit on either release. No saved batch was missing from an answer. That run needs the former binary, so it is not a test.

## Cost

- Expiry cannot be undone by removing markers.
- The replica with the smallest limit exceeds it. If its disk fills while another replica is down, the shard saves nothing and routers spool.
- The default limit leaves room for two epochs, because a size is checked only four times per epoch.
