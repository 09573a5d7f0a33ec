# Routing history that is never wrong

## Problem

Merge adds up two records if no known path has both contexts. A history that omits a route therefore
overcounts, while a missing history only undercounts. The feed must prefer the second.

## The source confirms time

The feed's own clock proves nothing about a source that is stalled. A history is saved only when the
source's watermark has passed it, and only from a `state` line onwards: a feed that restarts with an
empty disk cannot know whether the initial topology still holds.

The first draft stamped lines that had no `time_us` with their time of receipt. A feed that is paused
for ten seconds would then place a failure ten seconds late in a history marked complete. `time_us` is
now required.

## Times of OSPF changes

A poll shows only that a change happened since the previous poll, and routers apply it at different
times. Two representations were considered:

- A gap around each change. At 300 changes per hour, nearly every 60 s epoch would be incomplete.
- An error bound per history, within which both states count as routed. It delays each history by the
  bound, 6 s by default. This was chosen; gaps remain for changes that the bound cannot cover.

A link may also fail and return between two polls. The plan was to treat any skipped LSA sequence
number as such a flap. That was wrong for FRR 8.4: one link failure took a designated router's LSA
from 80000003 to 80000005 within 2 s, and forming an adjacency skipped a number between polls 0.5 s
apart. The rule now allows three instances per changed link, and one for a refresh. Its blind spot is
a flap in the same poll interval as other changes at both of its ends.

## Reading the database

With three routers, one `vtysh -c` call took 51 ms of CPU. The same command on the daemon's socket was
answered in 0.2 to 0.5 ms. Two polls per second through `vtysh` would use a tenth of a router's core,
so the feed uses the socket, which also needs no child process or thread.

## Load on the daemon

Release 0.6.0 made `ospfd` print all router LSAs as JSON twice per second. `bench/feed/daemon_load/measure.py` floods a made-up network into a
real daemon, with ten links per router, refreshes and 2,000 changes per hour, and reads the CPU time of the daemon's command task. All runs
are single ones of 30 to 90 s, at a load average of 35 to 130 on 32 cores.

| Design, at 2,000 routers | `ospfd` | With 20,000 summaries | `isisd` |
|---|--:|--:|--:|
| Dump everything (0.6.0) | 19% and 23%; 8 gaps in 90 s from late polls | | |
| List the headers, and fetch what changed. OSPF first compares checksums. | 0.50% | 4.0% | 4.4% |
| The same, and wait 125 times the list's cost | 0.51% | 0.82% | 0.80% |

The feed's own share fell from 28% to 9% of a core with OSPF.

- `ospfd` lists a header in about 1.2 µs, but cannot list router LSAs alone. `isisd` needs 22 ms for 2,000 headers. Its source searches a
  linked list of hostnames for each line, so the estimate is 2 µs + 4.5 ns × routers per line. Timing the replies instead would slow the
  polls whenever the host is busy.
- Wrong guess: that a counter would tell when IS-IS has changed. LSPs are refreshed every 900 s, twice per second at this size, and each
  refresh counts as a received LSP.
- OSPF's API pushes each LSA, and Debian builds it. It was not used: it needs `ospfd -a` and so a restart, it is a TCP port without
  authentication that can also originate LSAs, and `isisd` has nothing like it.
- Not built: listening for LSPs on the router's interfaces, to learn which to fetch. It would remove the wait, which delays a change by up to
  3 s at 2,000 IS-IS routers, but needs `CAP_NET_RAW`.

## Reading IS-IS

FRR 8.4's JSON overwrites one key for each LSP and each neighbor, so the feed reads text. The text names an LSP by the first 14 characters
of a hostname, which `backbone-router-a` and `-b` share. A changed header is therefore fetched by system id, for every system with that name, and
the fetched headers are matched against the list. The table of hostnames is read only when a header stays unmatched.

Fragments are joined, and take the sequence number of fragment 0, because a link may move between them.

FRR 8.4 does not advertise level-1 prefixes in level 2, against RFC 1195. The model lists those paths, since a network needs some way to route
them. For a router that is in both levels it follows FRR, and uses only the router's own level-2 LSP.

## Areas and several feeds

| Option | Result |
|---|---|
| One stream per feed, with all of its areas | Rejected. Feeds overlap in some areas, and losing one area would end the others' histories. |
| One stream per feed and area | Chosen. The tracker stays as it was, and consumers choose one stream for each area. |
| A certificate and an `--index` for each feed | Rejected. It needs a revision for each new feed. The transport numbers their connections instead. |
| Listing the states of all feeds of an area | Rejected. Two feeds time a change differently, which multiplies the states of the united areas. |

Nothing states how many areas exist. An OSPF border router or an attached IS-IS router proves that there is another, but it may hold only
stub networks. So the history is incomplete if a border router is seen in one area only and the deployment links it to a router that no area has.
Level 2 does not show whether a router has a level-1 area, so there only the [traffic](unlisted-traffic.md) reveals a missing feed.

`tests/cluster/test_igp_feeds.py` compares reports with the kernels' routes on eight OSPF and seven IS-IS routers. The first version
cut area 1 in two, and the history stayed incomplete, rightly: no feed can see the other part.

## Complete histories with wrong paths

A second comparison with the kernels' routes used shared LANs, asymmetric metrics, equal-cost paths, an overloaded border router, stub and not-so-stubby
areas, default timers, a restarted daemon and a paused feed. These cases were complete but wrong:

| Case | Cause | Result |
|---|---|---|
| A link returns while one end waits for `lsp-gen-interval` | `isisd` has no two-way check, so one direction was routed for up to 30 s before it was listed. | A gap, once a reachable router has advertised a link alone for `--convergence-seconds`. |
| The designated router of a LAN fails, and one router remains there | `isisd` keeps advertising the pseudonode, so the failed router stayed reachable. | The same rule, as soon as another neighbor withdraws its link. The rest is [bug 1040](bugs/1040-failed-designated-router.md). |
| An IS-IS metric of 0 | It became 1, and 8 of 55 paths were missing. | A gap. |
| `max-metric` on an OSPF border router, or unequal `default-cost` | The model has no summary metrics, so 6 listed paths took the wrong exit. | A gap. Modelling them needs a cost per border router in the history's format. |
| `no-summary` on one of two border routers | All traffic follows the other's specific routes. | Unchanged: it is a filter, which only the traffic reveals. |
| Two feeds of an area disagree (found by reading) | The collector took either. One may be cut off, have an old table, or be in a second area with that id. | A gap until one retracts. |

Two other fixes of the first case were rejected. A default of 32 s for `--convergence-seconds` delays every report. Listing one-way links as up is wrong
for routers that do make the check.

Two feeds are compared per link, at the first and last instant that both cover with their time errors. Whole states would seldom be comparable, since a large
network always has some link that is changing.

The simulation's profile `several-feeds` has three feeds that learn of each change up to 0.5 s apart. In half of the seeds one has no fault, and no epoch may then have a gap.
