# Bug 406: The routers' own packets hid a link's loss

**Found by:** the capture tester (a model). A link that lost every forwarded packet kept coverage 1 while one router
sent 50 packets per second to the other.

**Cause:** The receiver counted the sender's own packets, and the sender did not, so they offset the lost ones.

**Fix:** Both ends count the packets that have the TTL 1, 64 or 255 on the link. The sender originated the receiver's
excess, which the comparison leaves out. Counting the sender's own packets in the egress filter was considered and not
tried: it would include tunnels' outer packets and those that a queue drops, and so invent losses.

**Test:** `LiveSource.LinksCountInitialTtlsAsTheyAreOnTheWire` and `LinkReadings.OriginatedPacketsDoNotOffsetALoss`;
the second was seen to fail with the fix disabled. The original script gets a `link_loss` gap in 8 of 8 epochs.

**Cost:** A packet whose TTL a rule or a popped label sets to one of those values needs a departure record.

**Still open:** A router's own packets with another TTL or an MPLS label, and packets after a transit NAT, can offset a loss.
