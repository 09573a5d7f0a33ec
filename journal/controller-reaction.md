# Where a version's time goes, and what holds it up

## Problem

At 1,000 routers, release 0.6.0 answered a link event after 15 s in the median, and a new leader sent its first version after 13 s. Five
scenarios showed plans that outlasted their reason, or repairs that waited for something unrelated. This entry is about everything around
the solves; the planner has its own.

## Method

Figures are from single runs on a 32-core VM with a load of 20 to 170 from other work, unless they say otherwise, so the lowest of a range is the best estimate.
"The model" is `bench/controller/control`, whose solves now take wall time. It runs each task before the next event is known, so it cannot
show a preempted search. The network is the design target's hierarchy, with a hundredth of its flows and budgets.

## One link event

Milliseconds on the planning thread, with the parallel planner on 8 threads:

| Step | Level plan, before | After | Pattern plan, after | Change |
|---|--:|--:|--:|---|
| Fit the traffic matrix | 200 to 500 | 0 | 0 | It runs six times per epoch when nothing is urgent. The loads just before an event are already disturbed, so an earlier fit is no worse. |
| New routes and the matrix on them | 70 to 150 | the same | 110 to 150 | |
| Shift and list the estimates | 27 to 70 | the same | 45 to 65 | |
| Decode the active versions | 10 to 100 | 6 to 25 | 10, and 90 after a version | Only changed tables are decoded. The "before" includes that change; 0.6.0 decoded every version whole. Since these runs, a version that keeps the ranges costs nothing. |
| Forecast the tables | 45 to 120 | 7 to 10 | 2 (at a boundary) | Two logarithms per context became two per router, and a move visits only the contexts that it changes. |
| Assess the plan | 45 to 60 | the same | 105 to 130 | |
| Encode and compress | 8 | 8 | 40 to 50 | Since these runs, compression uses the planner's threads: 25 to 48 ms instead of 49 to 55 for 17.6 MB. |

On real processes, with 1,000 routers on the one VM, a version under a level plan was sent 0.27 to 0.36 s after its event, of which etcd and the
collectors took 0.03 s. The leader's event loop used 7% of a core. In three sites, the former code took 0.3 s for etcd and 0.1 s for the shards.

The limit is about 0.2 s: one round trip of 80 ms each for etcd's quorum and a shard's, and the update of the routes.

**Searches are the tail.** One takes 0.7 to 1.1 s, of which its stages are a third. The first rule let a search yield to a link event once. Under a pattern
plan searches keep finding small gains, so every second event waited for one, which took 2 to 6 s on the loaded VM. A search now yields for up to a
sixth of an epoch, except in a new overload. The decision for the boundary cannot yield.

From detection to sending, with all 1,000 routers on the one VM:

| Scenario | 0.6.0, on 8 cores | Median | Worst | Load on 32 cores |
|---|--:|--:|--:|--:|
| `dense-1000` | No range moved | 0.6 s (0.2 s under a level plan) | 2.7 s | 20 to 76 |
| `flaps-1000` | 8 s, and 19 s at worst | 2.6 s | 6.8 s | 120 to 200 |

Both miss the targets of 0.5 s and 2 s. The second row says little, because the controller had a fraction of a core per thread. A pattern plan costs 0.4 to 0.55 s
per event even without that, so the median needs an assessment that visits only the changed routes. In its second epoch, `dense-1000` ran at 0.35 and 78.5% with events,
where `plan --time-limit 10` gives 0.46 and 79.0% for the demands without them. No run was long enough to compare a third epoch without events.

At the design target in three sites, with 8 cores for the leader, the median was 0.86 s (solved after 0.51), the 90th percentile 1.9 s and the worst 5.35 s. That build still
let a search yield only once. Its slowest solves, of 1.9 to 3.3 s, fell within the long solve for the next epoch. Versions of 1.1 MB took 0.45 to 0.75 s from solved to sent.
The site that was cut off did not hold the leader, whose versions continued.

Not built:

- **A second planner for searches,** whose results pass through the first one. No event would wait for a search, but a surge would take a further assessment,
  and two traffic matrices would disagree about when a search is due.
- **Sending before the commit in etcd,** with a reserved block of numbers. It saves one or two round trips, and more for a pattern plan, which takes 0.9 to 1.4 MB and so two requests.
- **A higher compression level.** Level 5 gives 1.06 MB instead of 1.43, for 20 to 70 ms more.
- **Sending no message for a deactivation that removes no range.** The testbed delays each message by 1 to 8 s and keeps their order, so every message delays later ones:
  in one version's timeline, half of the routers took 5.8 s instead of 4.5.

### A second pass

`bench/controller/link_events/run` times the planning thread alone. The VM's load was 35 to 100, so these are CPU times for the design target's network: the serial milliseconds plus an eighth of the parallel ones.

| Request | Before | After | All CPU time, before | After |
|---|--:|--:|--:|--:|
| A link event that keeps the ranges | 178 | 131 | 511 | 425 |
| One that removes an overlap | 491 | 356 | 1,868 | 1,427 |
| The periodic assessment | 85 | 69 | 177 | 151 |

| Change | Gain |
|---|--:|
| The estimates are in B-trees and flat hash tables, and a route change does not reconcile them | 25 to 30 |
| A digest replaces the copy of the ranges that were last tested for overlaps | 10 |
| That test keeps no result per context | 6 each |
| The plan with the overlap is assessed once, not twice | 75 |

We expected most from visiting only the destinations whose routes changed. But an access link changes the contexts toward every destination, and all passes over destinations together are under a third of the first row.
The rest is a flat profile of passes over 230,000 contexts.

**The cluster did not show this gain.** On 36 hosts with every table full, a version was sent after 0.82 s in the median and 2.8 s at worst, against 0.71 s and 2.7 s before. Planning a link event took 0.36 s instead of 0.28 s.
Each is one run, the later one also has standby entries, and its versions had 560 kB instead of 370 kB. The cause was not separated.

Three changes have no figure of their own:

- **The background solver pauses** while a link event is planned. In the cluster runs, the slowest events fell within its solves, although it has a low priority.
- **A new leader repeats no decision.** In the run with the leader's site cut off, it took over after the former one had decided on the next epoch, and spent 2.6 s on deciding again without a solve's result. Link events cannot preempt that.
- **The alternatives of `status` are solved every 16 epochs,** or when the total changes by two points. They took up to 30% of the solver's time. The rest of the controller's higher CPU use at 400 routers is probably that solver's eight threads; 0.6.0 used one.

Not built: answering a link event before the estimates and the assessment, which would save about 75 ms but publish an outdated planned coverage; and versions that hold only their difference from the preceding one.
The latter would shorten the 0.3 to 0.45 s that etcd and a shard take for 500 to 800 kB.

## Why the worst path is below the plan's

At the design target, the cluster's worst listed path had 0 to 0.18, and the plan 0.35. The model, on a hierarchy of 300 routers with 7,500 records each, separates the causes. Each row is one run, and only the second is without standby entries. `plan` gives 0.44 there.

| Traffic | Planned for the boundary | Worst steady path, epochs 3 to 5 |
|---|--:|--:|
| Constant rates, no events | 0.40 | 0.36, 0.40, 0.40 |
| With bursts and drift | 0.39 to 0.41 | 0.26, 0.12, 0.37 |
| With 30 link changes too, after the fix below | 0.38 to 0.39 | 0.23, 0.07, 0.07 |

- **Bursts and drift are the first cause.** An optimal plan fills about 400 tables to within a few percent, so they overflow at the next fluctuation, and shed on all of their paths alike. Headroom for that would cost the total, which is the main number.
- **A repair within an epoch** weighs the worst path a twentieth as much as the plan does ([why](worst-path-first.md)). One lowered it from 0.40 to 0.37, and one from 0.38 to 0.23, each for three points of the total.
- **A link event creates paths that no plan has covered.** In one cluster run, the planned worst path fell from 0.26 to 0.07 with one event. The report takes the least of all paths that were routed at any time.
- **The decision wasted the solve if routes had changed since.** The result then overlapped, so only a short search from it was valid. That search fills all gaps first, and ended with tables at 3 to 4 times their budget: 0.31 and 0.36 from a solve of 0.41.
  The result without its overlaps now competes too, and the next run decided on 0.38 to 0.39 in three of four epochs. Its measured worst path was no better.
- **The last, short solve can be worse than the long one** (0.27 after 0.32), because it starts without the long one's prices and gives 60% of its time to a fresh search. That is unchanged.

## When to search

0.6.0 had one trigger for recent overloads and another for lasting ones. Neither noticed tables that empty, because a plan with gaps keeps its coverage when a surge ends. The one
rule compares the plan's assessment with that after the last search, table loads included. Missing flows of the epoch after `surge-ends-before-boundary`, in the model:

| Change | Missing |
|---|--:|
| 0.6.0's rules | 26.6% |
| The one rule, with level plans tried when tables have room | 2.06% |
| In an overload's first epoch, a lossy plan for the boundary must halve the loss | 0 (also on real processes) |

We expected the second row to suffice. Only 0.18 points of it were gaps: the return to a level plan moved 97% of the flows, whose duplicates overflowed the tables.
**A surge that has lasted over an epoch and ends 2 s before a boundary still costs 0.86%,** for the same reason. Ending 15 s before it costs nothing. The plan for such a surge is right to have gaps, and
only records that routers hold in advance could cover the delivery. With standby entries, three runs on real processes missed nothing after a surge that ended 0.3, 2 and 5 s before the boundary.

The first version tried level plans only after tables had emptied. In `mixed-faults` a surge then met a pattern plan, and no search helped, so the condition became free slots of any origin.

Twelve networks of 60 routers (four families, three budgets, six 12 s epochs, 8 link events and 4 surges) checked that the rule costs nothing elsewhere. The second row also has the parallel planner's
first commit, so the two are not measured apart. Differences below 0.4 points are chance.

| | Mean missing | Worst epoch | Worst path | Extra records |
|---|--:|--:|--:|--:|
| 0.6.0's controller | 10.90% | 12.89% | 0.594 | 4.6% |
| This one | 10.71% | 12.75% | 0.575 | 5.8% |

A new leader first searched at once, because it knew of no earlier search, and moved half of all flows. 0.6.0 had hidden that behind its wait for
loads. It now takes the reference from the version's planned coverage, and followers fit their matrices.

## The number of active versions

A rollout takes about 9 s if delivery takes up to 8. Eight versions therefore allow one per 1.5 s with no burst, and any split of eight between versions that move ranges and
versions that keep them makes link events wait for seconds. Removing a version from the middle would need routers to drop it, and would never advance the oldest.
So the limit is 32, with a quota of 15 for each kind, and spacing beyond the eighth so that a burst delays no event by more than a seventh of a rollout.

0.6.0 exempted blocked rollouts, since the version that unblocks one needs a slot, and can be blocked itself. The last slot now takes a version in which
every router is frozen. It only removes ranges from the oldest, so no router can block it.

| Real processes | 0.6.0 | Now |
|---|--:|--:|
| `surge-beside-flapping-link`: the two surges answered after | 8.6 s | 1.3 s, 1.7 s |
| `mixed-faults`: the slowest of 340 link events, by run | 11.5, 8.6, 8.5 s | 4.5, 0.9, 1.5, 1.0 s |
| The same: mean of the missing flows over its epochs | 7.7%, 6.8%, 7.3% | 8.2%, 9.7%, 6.4%, 8.1% |

The last row is no better, and two of its epochs are worse in every run: 14% to 18% against 5%. That depends on the plan in force when eight routers are cut off, and
[disappears over other seeds and fault times](frozen-plan-variance.md). Repairs that a router's restart undoes also cost extra records.

## A shard without a quorum

| Option | Verdict |
|---|---|
| Send after any shard, but deactivate only after all | Stale shards would stay right, but tables get their relief from the deactivation. |
| A majority of the shards | No help with two. |
| Send after any shard; a shard proves that it is current (chosen) | The proof is a leader's status of the last 3 s, or else an answer from every other shard. Without a leader and with another shard down, a starting router gets no confirmation. |

After a restore of etcd, a silent shard may hold numbers that nobody else knows. Routers' reports bound the sent ones and the limit on active versions bounds the rest, so the leader skips that many.
A leader starts no fence while a shard is silent, because that version would block all later ones. If a shard fails in the moment between, the version is [withdrawn](partial-fences.md#a-shard-that-fails-just-before-a-fence).

`shard-without-quorum` is answered after 0.8 s instead of 66, and misses nothing. We first overlooked that a shard never gets the versions of a leader that ended before the shard
returned. `/v1/versions` therefore asks all shards.

## The leader's loss

| Wait in 0.6.0 | Change |
|---|---|
| Every controller used etcd member 0, and took 3 s to notice its loss | Each prefers the member on its host. |
| etcd's election took 3 to 6 s | 1 to 2 s at the default path delay |
| The lease, raised to 5 s and restarted by that election | A follower revokes a lease 0.75 s after it last saw a renewal of at most a second's age. Safety never depended on the lease. |
| Summaries came with the second status, 0.5 s later | A collector answers when its read ends. |
| Commits queued behind renewals | They have their own thread and connection. |

Heartbeats between controllers would need a rule against two that cannot hear each other deposing each other in turn. The lease's remaining time is evidence that both share.

With a site cut off and a link event at the same moment, the version was sent after 1.5, 1.7, 1.9 and 2.1 s, on loopback; in three of these, etcd's leader was lost too. About 14
round trips follow the takeover, so sites 80 ms apart should add 1.1 s. The price is that an election in etcd can also change a healthy controller.

After a restart of all controllers, the leader took routers that had not reconnected for failed ones, and undid the repair. It now waits for them, and `controllers-restart-in-surge` misses nothing instead of 0.17%.
