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
