# Bug 107: Renaming a router or a port lost the port counts of the restart

**Found by:** the operations tester and the capture tester (models). The bytes that the kernel had counted while the process was down
were billed as 0.

**Cause:** A process found the pinned counters by the router's name, and erased those of ports that its map lacked before uploading them.

**Fix:** The pinned state has a key from the router's id and the deployment's `shard_seed`. A process without a directory renames the one
that has its key and network namespace. Port names are pinned too. A port that has left the map is reported up to that restart, and is
erased by a later process once its last epoch is saved.

**Test:** `PortAttribution.ARenamedPortKeepsItsCountsUntilTheyAreSaved` and `ARenamedRouterContinuesItsCounters`. They fail with the fix disabled. Both original scripts pass.

The first of these tests failed on a fast host: the programs used the former binding until their timer tick ended, after the new
port's gap. A check that replaces a binding now waits for the next tick.

**Cost:** None beyond the pinned names.

**Open:** Counters of 0.5.0 have neither the key nor the names, so a rename in the restart that upgrades the router still loses them.
Nothing in them says whose they are. Adopting any such directory in the network namespace could take a running router's counters, and
giving an interface's counts to its new port could bill another customer. `PortAttribution.ARenamedRouterContinuesItsCountersOfFormatVersion1` is expected to fail.

For a port, no fix exists: the state is the same after a rename and after a customer has taken over another's interface. For a router, the former node directory names it if the rename came by `publish`,
but not if its files were replaced. Using that name was considered and not built, because it would cover only that one way, in one restart.
