# Restarting beside a dead replica

## Problem

With collector C dead, a restart of B made A and B refuse all earlier epochs. A record may be saved on B and C
alone, and B cannot prove that its disk is the one that it had.

## Options

| Option | Why not |
|---|---|
| A marker of a clean stop on the disk | A backup taken while the replica is stopped contains it. |
| The marker's inode number and change time | A block-level snapshot preserves both. |
| A counter in shared memory | It does not survive a reboot, and does not see a process on another host. |
| A marker that names one peer, which confirms it | It still trusts that no file was lost during the stop. |
| B lets one peer copy everything before it stops | Chosen. It needs no stored format and trusts nothing on B's disk. |

Only the chosen option was built. It has one witness, because two could each admit a different successor.

## The hidden process

A cannot tell whether another process of B ran with C while both were cut off from A. Such a process cannot
acknowledge old epochs, but release 0.3.0 let it acknowledge any epoch that began after its start. Every restart
across an epoch boundary would then leave one epoch unproven, and block each long query that includes it.

A process now acknowledges nothing for one epoch length unless both peers or its witness know it. A shorter outage
therefore leaves no unproven epoch. Routers lose nothing, because they upload such an epoch only after it ends. A new
version can wait up to one epoch, where it formerly waited until the next boundary.

A crash of B while C is dead remains unprovable. The error names C and says that an empty directory suffices.
