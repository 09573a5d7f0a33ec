# Exports and followed queries under late records

## Problem

Release 0.4.0 had three wrong exports. It stopped following an epoch when `is_final` turned true, which a timeout of
ten epochs also causes. It sent a boundary packet twice when a late record moved the packet to the earlier epoch. After a
power loss it silently omitted up to 32,768 flows. `query --follow` needed the same loop, so both now share `EpochFollower`.

## When an epoch is finished

| Option | Result |
|---|---|
| Keep every log for the whole revision window | The simplest rule, but always 17 GB of logs at 12 million flows per epoch |
| Read the gap reasons of `/v1/coverage` | That list is truncated, so a network with many overflows never looks complete. |
| `is_complete`, which has no timeout | Chosen. A healthy network keeps two or three logs. |

Late records beyond the window are found by comparing record counts, which cost 30 bytes of state per epoch.

## Packets that move between epochs

Delaying an epoch until its predecessor is complete is exact, but one dead router would delay all flows by an hour. Instead,
the export computes by how much a neighboring epoch's log exceeds its current rows, and withholds that much growth.

Our first design read the neighbor before the epoch. That loses a race: the late batch can arrive between the two reads. The
revisions of the neighbors are now listed after the rows were read, once per 524,288 rows. A second mistake was to leave the
excess in the neighbor's log, which would have withheld it again at each revision. It now moves between the two logs.

## Crashes

For a file we considered a redo log of encoded messages. It would never truncate the file, but it fixes the message times before
pacing and does not help network destinations. The reservation now holds the rows and the file's synced size. Recovery truncates
the file only if its inode is the same and it grew by no more than those rows explain. Otherwise the rows are reported as doubtful.
Unlinking the reservation is not durable, and a reservation that reappeared would undo finished work, so it is emptied instead.

## Followed queries

The binary row stream lacks router names, AS numbers and ingress routers, so formatting it in the client would have repeated the
collector's code. The client compares the collector's text rows instead, and puts the key and the counters first in each row.
