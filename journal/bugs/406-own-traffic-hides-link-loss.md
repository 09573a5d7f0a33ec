# Bug 406: The routers' own packets hid a link's loss

**Found by:** the capture tester (a model). A link that lost every forwarded packet kept coverage 1 while one router
sent 50 packets per second to the other.

**Cause:** The receiver counted the sender's own packets, and the sender did not, so they offset the lost ones.

**First fix, replaced:** Both ends counted the packets with the TTL 1, 64 or 255, and the receiver's excess was left out. Own packets with another TTL or a
label, and packets after a transit NAT, still offset a loss, and the rule caused [933](933-queue-drops-count-as-link-load.md).

**Fix:** Both ends count every unicast packet on the link, and the egress filter writes a record for the host's own. So that no loss is invented, it leaves out
those that the queue refuses, and those for another link address than the forwarded packets have. A loss is limited to the packets that a later router may own.

**Test:** `LiveSource.LinksCompareTheOwnPacketsThatReachTheNeighbor`, `LinksDoNotCompareMulticastOrWhatIsSentNearTheEndOfAnEpoch` and three cases of `LinkReadings`.
They replace the two tests of the first fix. The first two fail if the router omits its own packets and compares multicast.

**Cost:** Each packet that the host sends or encapsulates takes 72 bytes of a ring and the slow path of the process. The egress filter compares one link address
for each forwarded packet. Neither time was measured.

**Still open (bug 10):** A loss below the share of an epoch's boundary, about 0.4%. A sender cannot know in which epoch the receiver counts those packets, so
per-epoch counters cannot tell them from lost ones (`LinkReadings.APacketNearTheBoundaryHidesALoss`).
