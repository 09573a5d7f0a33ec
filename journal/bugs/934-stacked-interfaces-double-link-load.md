# Bug 934: Stacked interfaces doubled a link load

**Found by:** the tester of the capture fixes (a model). With a macvlan and its parent both mapped to the neighbor, 100 packets gave a load of 200.
0.5.0 gave 100, so this was a regression of the fix of 405.

**Cause:** The packet passed two egress filters, and the second wrote a departure record.

**Fix:** The egress filter skips a packet that has just left on another interface, with the same buffer, input, length and headers. The buffer and the
length alone would not do, because the kernel reuses one buffer for equal fragments. The first version also skipped copies of IPv6 multicast packets, which are
equal in all of that, and counted 185 of 300. It now applies to unicast frames only (`LinksCountEachCopyOfAMulticastPacket`).

**Test:** `LiveSource.APacketThatPassesAMacvlanAndItsParentIsOnTheLinkOnce`, which failed before the fix.

**Limit:** The table is per CPU. A packet that a queue on the upper interface moves to another CPU still counts twice, and so does multicast.

**Cost:** One more comparison in the egress filter for each unicast packet.
