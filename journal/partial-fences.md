# A fence moves what the others can take

## Problem

A fence moved all of a router's ranges or none ([bug 108](bugs/108-fence-lapses-without-leader.md)). In `site-processes-down`, the 20 dead processes of one site cost 10.7% of all flows
for ten epochs, although only 1.0% have both ends there. The target was 2%, under two rules: a context's range moves only if every path through it gains another owner, and the
collectors accept none of the router's records of the moved ranges and all of its others.

## The target conflicts with two rules

**With the first.** The site's 16 edge routers own most of its share, and each of their contexts also carries a path that never leaves the site. Those ranges must stay. With the 20 routers cut off
instead of dead, the leader found under 1% of the loss to regain, and started no fence. All of their records arrived after the partition.

**With promise 1.** We expected 1% if every range could move. But the site also carries transit. The reachable hops of a flow to the site and of a flow from it can be the two halves of one transit path, so each hash
can have an owner for only one of the two. Over the scenario's demands, a minimum vertex cover of those pairs is 6.1% of the flows. No disjoint plan therefore misses less than 7.1%.
`plan`, with budgets of 1 in that site, reaches 7.4%, and 1.0% with `--allow-overlap`.

## An ended process holds no range

The first rule protects records that a silent router may still be making. A process that has ended makes none, and its successor records nothing until a server confirms the version.

| Evidence of the end | Verdict |
|---|---|
| A refused connection | Routers do not listen, and a firewall can refuse too. |
| A last message | SIGKILL sends none. |
| The kernel's FIN on the control connection (chosen) | A living process now resets every connection that it closes. The FIN counts only while the router is still reporting, so a process that ends during a partition stays merely silent. |

A process that dies with unread data sends a reset, and a controller that starts later has seen nothing. Both cases fall back to the first rule.

**One case is wrong.** After a crash, a process resumes without a confirmation if its checkpoint is from that epoch or the preceding one. If it then reaches no server until the fence, it records ranges that have moved.

| Its records | Cost |
|---|---|
| Accept them | Double coverage, against promise 5 |
| It stops recording when unconfirmed | Its whole share in every such outage, also without a fence |
| Refuse them (chosen) | The flows of the paths without an owner, as if it had stayed dead |

The simulation's `site-outage` has this case, and counts those records as `record_after_close`.

## Which ranges of a silent router move

| Attempt | Result |
|---|---|
| Plan without the router, give back what lacks an owner, and search again around that | Gaps of up to 8% on paths that had none, some of them between reachable routers. The search had already taken those hashes from their former owners. |
| Move hashes across single links (chosen) | If all routed contexts on one side of a link own a hash, those on the other side can own it instead. No path gains a gap or an overlap, and a level plan stays one. |

The second cannot move a hash through two silent routers in a row. Routers that a plan replaces entirely still move as before. With a core and two of eight edge routers cut off, it moves over 40% of their share.

Later versions give back at once what they leave without an owner, so every version divides the former ranges into kept and moved ones. That replaced the suspended fence, under which
the whole share was recorded twice until the boundary. Giving back can take a hash from a context that other paths share; the next search fills that gap.

## The cut

The replica's answer to a probe carries the fence. The router needs all three answers, as for a late shard, because a replica that holds the whole batch would pass it on. The remainder is marked as exempt
from fences, so no replica needs the hash key or a tag for the cut. Its manifest states the moved ranges as evicted: deleting those claims could leave refusals that no claim explains, which makes a manifest invalid.

A fence's id holds the hash of its content, since collectors that read different versions within an epoch write different ranges. The router removes their union.

## Results

Runs on real processes, on a loaded 32-core VM. Missing flows per epoch:

| Scenario | Before the fence | After it | Least possible |
|---|--:|--:|--:|
| `site-processes-down` | 10.6% | 7.2% to 7.7% in two runs | 7.1% |
| The same with site 8, which carries no transit | 9.5% | 0.9% | 0.9% |
| `site-processes-down` with partitions instead of kills, after the return | 0 | 0 | 0 |

At first, the fence's own version regained nothing in the first row, because a level plan ends the search in a new overload. Only the next boundary's decision found the pattern plan. Lifting that rule for every fence made
a single silent core router unreplaceable under an overload, so it is lifted for ended processes only. In a third run at a load of 250, one of the 60 connections was reset instead of closed, and the epochs missed 8.2%.

## A shard that fails just before a fence

A version that changes a fence waits for every shard, and all later ones waited for it. Sending it after a timeout would have been three lines, but the failed shard could then miss the fence's first epochs. The leader instead withdraws it
after 3 s. The next version starts from the last sent one and names the withdrawn number, so that collectors and later leaders skip it.

## Faults that a second check found

Each lost records that no other router had.

| Bug | Trigger | Fix |
|--:|---|---|
| 1160 | The remainder of a cut or split, or the counters of a refused epoch, cannot be written, as on a full disk, and the router restarts. The original file was already deleted. | It stays until its replacement is on disk or saved. |
| 1161 | A proxy sends a FIN for a live router, which then stays cut off. A running router of 0.6.0 sends one too. | A client states its endpoint, and a FIN counts only if the server sees the same. NAT cannot be told from a proxy, so it gets the first rule too. |
| 1162 | A successor reaches only the collectors, and is cut off any time later. The leader still held the FIN against it. | A manifest of a later epoch cancels the evidence. |
| 1163 | Routers are cut off just before a key rotation is sent. It moves no range, so it needs no acknowledgement, and the later fence cut hashes of the former key by ranges of the new one. | Such a router's ranges move whole or not at all, as in 0.6.0. |

What remains of the wrong case is [bug 1164](bugs/1164-resumed-router-counts-as-ended.md).

These held on real processes, with 20 routers of which three were cut off:

- Seven runs with a partial fence, a flood, a surge, a wiped replica, three leader changes and, in most, router crashes within a second of the return. Five had two shards, one of which lost its quorum.
- A shard that returns 0.2 to 0.6 s after the fence's or the return's version is withdrawn, followed by a leader change. No flow was missing, and no number was used twice.
- An upgrade from 0.6.0 with a fence in force and a dead site, and then a partial fence with half of the routers on each release. The rows and the closed bill of the first epochs stayed the same.

## Not built

A router that is cut off could hold every hash of its contexts as standby entries. A path inside a silent site would then gain an owner afterwards, and the edge routers' ranges could move.
