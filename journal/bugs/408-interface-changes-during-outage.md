# Bug 408: Interface changes while the process was down gave wrong port bills without a gap

**Found by:** the capture tester (a model). A session's interface that came and went was billed 0 bytes. An interface that was renamed
for another customer billed the former one 200,000 bytes. Both bills stated coverage 1.

**Cause:** Only a port that gained a binding got a gap.

**Fix:** The counting programs record each name under which an interface carries a frame, unless the last check has listed it for that index. The port of such a name gets a gap. After a
restart or a pause of over 5 s, so does each port that has no interface, or has lost one. Each binding keeps its interface's index
and name. If that interface was replaced or renamed for another port, even temporarily, the former port's counts from the epoch of the last check on are discarded.

The first version recorded only interfaces with a new highest index. It missed an undone rename, and an interface from another namespace.

**Test:** `PortAttribution.AnInterfaceThatExistsOnlyDuringAnOutageIsAGap` and
`APortLosesTheCountsOfAnInterfaceThatIsRenamedDuringAnOutage`. They fail with the fix disabled. The original script passes.

The second version has three more cases of `PortAttribution`, which failed before it: `ARenameThatIsUndoneDuringAnOutageIsAGapInBothPorts`, `AnUndoneRenameOfAnInterfaceThatOnlyReceivesIsAGap`
and `AnInterfaceWithALowIndexThatExistsOnlyDuringAnOutageIsAGap`.

**Cost:** A port without an interface is uncounted during each restart. The time of a rename is unknown, so the former port also loses its own bytes of the outage. One more map lookup for
each frame that an interface without a port transmits, and for a port's interface once per timer tick; not measured. Format version 2 had not been released, and keeps its number.

**Still open:** A change that runs no counting program leaves no trace, because the kernel keeps no history of its interfaces. That is a temporary interface or a renamed VLAN interface that transmits nothing, not even
ARP (`MissesAnInterfaceThatOnlyReceivesAndExistsOnlyDuringAnOutage`), and a temporary XDP program, flowtable or bond member (`MissesABypassThatExistsOnlyDuringAnOutage`). Both tests are expected to fail.
A program on the kernel's function for link notifications would see most of them. It was not built, because that function is no stable interface.
