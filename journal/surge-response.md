# Answering a surge within its epoch

## Problem

The first run of `suvara.toml` missed 1.09% of its worst epoch's flows and 0.31% of bytes. Epochs
with only link events missed nothing. The loss came from one site, r249 and its four core routers,
whose outbound traffic triples in the middle of the third epoch. That site is about three quarters
full before the surge.

In a duplicate-free plan the only relief is to move the level of the whole core, so that destinations
record more and sources less. The site then records more of its inbound traffic, including the flows
in progress a second time. The net gain shrinks with every second of delay, and a later correction
costs about as much as it brings.

A real run takes seven minutes, so `bench/controller/control` runs the production controller against routers
that count expected flows, in simulated time. It gave 0.95% where the same code on real processes
gave 0.54%, with the same routers and epochs.

## What was tried

Worst epoch of `suvara.toml`, one run each. The real runs shared a 32-core VM with other work.

| Change | Real | Model |
|---|--:|--:|
| First version; the packet generator lagged by several seconds | 1.09% | |
| Six generator threads; rerouted flows in progress not taken for new ones | 0.54% | 0.95% |
| Transit rates scaled to the edge router's; no move that adds loss now for a gain later | | 0.55% |

Each of these alone, on top of the last row, in the model:

| Change | Worst epoch |
|---|--:|
| Repeat assignments 20 times per second instead of 4 | 0.21% |
| Charge half the cost of recording flows again | 0.19% |
| Run the level descent to a 100 times tighter tolerance | 0.52% |
| Reserve less headroom for surges | 0.53% |
| Weight the next epoch by 0.005 instead of 0.05 | 0.61% |
| Give up protection against reroutes for a gain of 1% instead of 20% | 0.77% |
| `allow_overlap` | 0 |

Combinations, all with 20 repeats per second:

| Share of the rerecording cost charged | Next epoch's weight 0.05 | 0.3 | 1 |
|---|--:|--:|--:|
| 1 | 0.21% | | 0.14% |
| 0.7 | 0.046% | 0 | |
| 0.5 | 0.028% | 0.019% | |
| 0.3 | 0.042% | 0 | |

The controller now charges 0.6, weights the next epoch by 0.3, and repeats 25 times per second while
ranges move. The differences within a column are chance, so these are values from the middle of the
flat region, not the best cell. A run on real processes with these values answered the surge after
1.45 s with a version that moved 37% of all flows, released it 2.9 s later, and then forecast 0.98 for
the fullest table. Its VM was lost before the end, so it gave no final figure. A later run of the same
scenario with two collector faults added, on a busy VM where the generator lagged by up to 3.2 s,
missed 1,525 flows in the third epoch (0.012%), none in the others, and 0.042% of bytes.

## Wrong guesses and limits

- The solver's convergence was the first suspect for the small first move. It made no difference. The
  likely cause is that its cost model counts a gain at both ends of a range that shifts, even an empty
  one. The factor 0.6 compensates for that and does not remove it.
- Frequent repeats help because the testbed delays each message independently: the time from sending
  to release fell from 4-5 s to 2-3 s. On a connection that delays all messages alike they gain
  nothing. To keep them cheap, a message omits the ranges that the router has acknowledged.
- The values were chosen on `suvara.toml`. On the link events and surges of `suvara-faults.toml` all 13
  combinations shed 0.89% to 0.97%. There a link of r249 is down during the same surge.
- `allow_overlap` avoids the problem, because it can relieve one site without moving the rest of the
  network. It stays off because raw records then hold duplicates outside version changes.

## A release that applies retroactively, and only when needed

With the values above, two runs missed 0.011% and 0.065% of the surge epoch. Three changes followed.

1. **Retroactive release.** A full table used to get relief only after two deliveries. The release now
   carries its time, and the router erases what released ranges admitted since. Those records are pure
   duplicates, so the second delivery no longer matters.
2. **The exact gain of empty ranges** ([level-plans.md](level-plans.md)) replaced the factor 0.6.
3. **Erasing only when the table fills.** Most former owners have room, so they keep recording until the
   epoch ends. That covers what an overflowing or crashing new owner loses, and the packets around the
   cutover. At the same time, a move at an epoch's start stopped being charged for flows in progress.

| Code | Worst epoch of `suvara.toml` | Bytes |
|---|--:|--:|
| Before | 0.011%, 0.065% | 0.068%, 0.046% |
| With 1 and 2 | 0 | 0.038% |
| With 3 too | 0 | 0.009% |

The cost of 3 is storage and merge time: the surge epoch had 26% more records than flows, the next 11%,
and the others at most 1.7%. Changes 1 and 2 were not measured apart.

To check them on other inputs, the model ran twelve generated 200-router networks, each with a 3x surge
at its largest router and tables 73% to 97% full beforehand. They were not used to choose any constant.

| Worst epoch, % shed | | | | | | | | | | | | |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 0 | 0 | 0 | .05 | .15 | .23 | 1.09 | 1.09 | 1.14 | 1.16 | 1.43 | 1.85 |
| With 1 and 2 | 0 | 0 | 0 | 0 | 0 | .20 | .61 | .89 | 1.02 | .93 | 1.19 | 1.95 |

A review found a hole in the first version of 3. A version with unchanged ranges ended its manifest period
on receipt of its release, and so still claimed records that a later release erased. Release times now
never decrease.

Two designs were rejected on paper. Idle routers could record standby ranges from the epoch's start, which
would give a move the effect of advance knowledge, but it multiplies table updates in every epoch. And an
overlapping plan could pass for a version change by labelling its gains with another version, but that
would keep promise 1 only in name.

## Repeating releases less often

On two cores, the leader's event loop took 7 CPU seconds in the surge epoch. A release is retroactive, so it is
now repeated at the fast rate only for tables that are half full. The model sheds nothing on `suvara.toml` either
way. The CPU saving was not measured by itself.

A later full run missed 0.030% of the surge epoch, after three runs of 0.2.0 had missed nothing, so we suspected that
change or the longer ticks. Six clusters then ran the first three epochs side by side. The code before both changes
refused 0, 642 and 4,034 flows, and the code after them none. The margin was always this thin: the accepted plans
forecast 0.96 to 0.97 for the fullest table.

## Later

The thresholds and the fast repeats of this entry were removed; see [control-objective.md](control-objective.md).
