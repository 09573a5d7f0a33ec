# Bug 408: Interface changes while the process was down gave wrong port bills without a gap

**Found by:** the capture tester (a model). A session's interface that came and went was billed 0 bytes. An interface that was renamed
for another customer billed the former one 200,000 bytes. Both bills stated coverage 1.

**Cause:** Only a port that gained a binding got a gap.

**Fix:** The transmit program records the name of each interface that is newer than the last check, and its port gets a gap. After a
restart or a pause of over 5 s, so does each port that has no interface, or has lost one. Each binding keeps its interface's index
and name. If that interface was renamed or replaced, the former port's counts from the epoch of the last check on are discarded.

**Test:** `PortAttribution.AnInterfaceThatExistsOnlyDuringAnOutageIsAGap` and
`APortLosesTheCountsOfAnInterfaceThatIsRenamedDuringAnOutage`. They fail with the fix disabled. The original script passes.

**Cost:** A port without an interface is uncounted during each restart. The time of a rename is unknown, so the former port
also loses its own bytes of the outage. Two changes leave no trace: a rename that is undone within the outage, and, on a port that has
another interface, a temporary one that never transmits or that comes from another namespace with a low index.

**Still open:** `PortAttribution.MissesARenameThatIsUndoneDuringAnOutage` is expected to fail. The kernel keeps no history of names. Since Linux 6.2 a rename needs no change of the carrier, so that
counter does not reveal it. The counting programs could compare the name for each frame, which was not built: it slows every port, and misses a VLAN interface that only receives.
