# Bug 949: Many tunnel peers erased the bills of masqueraded UDP

**Found by:** the reviewer of the capture fixes (a model). With more than 64 peers and NAT on one router, a prefix bill had 0 of 200,000 bytes. This was a regression of the fix of 403.

**Cause:** Peers were widened to 64 prefixes, like translated addresses. Merge then took UDP from the router's address to other hosts in them for outer packets.

**First fix, replaced:** Peers were single addresses, up to 4,096 for each router. They took up to 90 KB of every router's manifest, and further tunnels counted twice.

**Fix:** A peer belongs to a socket: the router's address, the protocol and the port that the outer packets share. Widening then affects no other port, so 16 prefixes per socket suffice for any number of peers,
and nothing needs to expire. 5,000 IPv4 peers of one socket take less than 256 bytes.

A reviewer (a model) had two more leads, which reading confirmed. Masqueraded UDP to a peer's own address was unproven; the port now tells them apart. On a bridge, a reused buffer could pair
a packet of another port with any UDP that the host sent; such a pair now needs the port of a tunnel interface.

**Test:** `TranslatedPrefixesTest.KeepsEveryTunnelPeerInAFewBytesAndNoOtherPortOfTheirHosts`, `SecondKeysTest.CountsNoOuterHeaderBetweenARouterAndItsTunnelPeer` and
`LiveTunnel.TakesNoOtherUdpForTheOuterPacketOfATunnelOnABridge`.

All three fail with the ports ignored and the rule for bridges disabled. The reviewer's script passes.

**Cost:** A socket without a port takes up to 3 KB of each manifest for IPv4, and 6 KB for IPv6.

**Still open:** Beyond 16 peers of one socket, masqueraded traffic with that protocol and port to the hosts between them is unproven. A reviewer (a model) noted that for GRE, ESP and later fragments this
is all of the protocol, so a socket without a port now keeps 256 peers. `TranslatedPrefixesTest.ContainsNoHostBetweenThePeersOfATunnelWithoutPorts` is expected to fail beyond them. Exact peers were the first fix.
