# Bug 37: XDP took frames without a gap

**Found by:** the reviewer of the [documented limits](../documented-limits.md) (a model), by reading.

**Cause:** A bypass was found only by the driver's `rx_packets`, and many drivers leave out what XDP drops or redirects.

**Fix:** While a program runs in the driver or on the card of a captured interface, or of one beneath it, the time is a `capture_drop` gap and its ports are uncounted. A veth and generic XDP count every frame, and keep the comparison.

**Test:** `LiveEvidence.AnXdpProgramInADriverIsAGapInTheFlowsAndThePort`.

It fails with the fix disabled, and passes on Debian's kernel too.

A flowtable takes a bridge's packets from its members, and the bridge's own counters omit them too. If a port is on a bridge, each check therefore lists the flowtables, and the port is uncounted while one has a member.
The kernel resolves a PPPoE session in the same way, so a port on a PPP interface is uncounted while a flowtable has an Ethernet interface. That case was not run on a kernel.

`PortAttribution.APortOnABridgeIsUncountedWhileAFlowtableHasOneOfItsMembers` needs `scripts/test-debian-kernel`. There it failed before the fix, with missing bytes and no gap, and passes after it.
`PortLayoutTest.APortIsUncountedIfAFlowtableTakesItsPacketsFromAnInterfaceBeneathIt` runs everywhere.

**Cost:** A program that passes every frame gives the gap too, because no counter proves that, and so does an unused flowtable. Records and counts continue. With a port on a bridge or a PPP interface, the process
sends one nftables request per second, which can load that kernel module.
