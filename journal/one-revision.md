# One signed revision

## Problem

Release 0.6.0 had three sources of truth: the administration directory, files copied by hand, and the nodes' reports. A node chose between a
revision and its files by modification times. `publish` rebuilt a restored directory from reports, with votes of two. Replicas inferred added
shards from their files and from uploads. Bugs 1, 601, 924, 959 and 997 were all cases in which two sources disagreed and nothing could tell which was later.

## Design

[docs/internals/revisions.md](../docs/internals/revisions.md) has the result. The choices:

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a node reads | The revision, in memory | Unpacking it over the plain files at each start destroys unpublished edits where a node shares the administration directory. |
| Before the first revision | The plain files, without draft shards | If `init` signed revision 1, every edit before the first start would need a signature, and 0.6.0's list of files to copy would set up no host. The same rule also upgrades a cluster that never published. |
| Naming the parent | The digests of up to 1,000 ancestors | With only the parent's, a node that missed two revisions must fetch the chain or trust the number. A restored backup that signs offline often enough would then win. |
| Agreement | The registrations' Paxos, with its own object kinds | etcd has no backup, and publishing would need a controller. |
| What the log stores | The files that changed | With only a digest, a collector that crashes after the agreement leaves a parent that nobody has. Whole revisions would store every certificate and envelope each time. |
| A loser's shard announcement (959) | It names its revision number, and the winner voids it | Announcing after the agreement needs a second agreement on whether the announcement was in time, and an abort is a postponement again. |
| Hand copies without a quorum | `--offline`, which cannot add a shard | Without it, nothing could repair a cluster whose certificates have expired or whose collectors have all moved. |
| A conflict | Refuse; `--force` takes the cluster's files | A `--force` that prefers the directory is what undid changes in 0.6.0, whose manual prescribes it after a restore. |
| Private keys in a restored directory | Not needed: a renewal certifies the public key | 0.6.0 refused to publish until they were copied back. |
| Format | Version 1, with a new field | Release 0.6.0 refuses another version, so nothing could be published during an upgrade. |

A replica of 0.6.0 stores objects of any kind without reading them, so the log needs no wait for the third replica's upgrade.
`tests/cluster/test_revision_upgrade.py` publishes with two of them, and upgrades clusters that had published, copied, done both or done neither.

## Wrong guesses

- I merged certificates by their issue time alone. A renewal in the same second as the published certificate was then replaced by it, which a test showed.
  A directory that includes the parent now keeps its own.
- A directory that had signed offline looked unedited, so a merge with the agreed branch would have dropped its changes silently. Another branch now counts as a conflict.

## Costs

- Publishing needs two collectors of shard 0, where one was enough.
- Once a cluster has published, copying `deployment.toml` changes nothing. The node logs that at its start.
- The log is never deleted. An entry has the index and the changed files: at 2,000 routers, 2.6 MB for the first and 0.39 MB for a new token.
- `publish` at 2,000 routers took 8.8 and 8.9 s, against 7.1 and 10.9 s for 0.6.0 (first and second revision, single runs at a load of 60).
- Two offline publishers can create branches. Nodes refuse the other one, and `--override-nodes` ends that.
- A hash key that 0.6.0 only copied, or a revocation that [fewer than two collectors](bugs/1482-copied-revocation-after-a-restore.md) have, is not recovered from the nodes if the directory is restored before the first new revision. The nodes keep it.

## Checks

The simulation's profile `revisions` runs a publisher on each collector under the usual faults, a fifth of them from an old backup. Its checker
catches unshared ballots and missing ancestors. It covers the log and the rule of descent; the gossip and the files run only in tests with processes.
