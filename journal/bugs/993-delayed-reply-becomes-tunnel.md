# Bug 993: A delayed ESP reply made a masqueraded client's traffic unproven

**Found by:** the capture tester (a model). After one reply had waited for ARP, the client's later ESP was billed with 0 of 100,000 bytes. This was a regression of the fix of [403](403-customer-tunnel-counts-twice.md).

**Cause:** A packet for the router's address that neither left nor was dropped counted as consumed, although NAT had given it another destination. Its sender became a tunnel peer.

**Fix:** Before it adds a peer, the router asks connection tracking where that key goes. The destination must be local before and after NAT.

**Test:** `LiveTunnel.TakesNoDelayedReplyToAMasqueradedClientForAnOuterPacket`, for ESP and UDP port 4500, which failed before the fix. The original script passes.

**Cost:** One netlink request per second for each such key, if the kernel tracks connections. The first can load the module `nf_conntrack_netlink`. Only the default zone is searched.
