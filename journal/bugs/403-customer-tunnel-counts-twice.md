# Bug 403: A customer's tunnel counted twice

**Found by:** the capture tester (a model). A customer that sent 200,000 bytes through a VXLAN tunnel to a router was billed 410,000.

**Cause:** Merge discounted outer packets only between two routers' endpoints.

**Fix:** A router finds the remote end of each `external` tunnel, from an inner and an outer packet that share a buffer, and reports it as a peer of a tunnel socket: its own address,
the protocol and one port ([949](949-widened-tunnel-peers.md)). Peers travel with the translated prefixes, so every router's checkpoints and manifests have them. Merge makes the packets between a
socket and its peers `unproven_bytes`, in both directions and at whichever router recorded them.

A program such as OpenVPN copies each packet, and IPsec without an interface has no inner interface, so neither gives a pair. For them, the peer is the sender of a packet that the router
consumes: ESP or UDP port 4500 on any router, and any bound UDP or listening TCP port on a router with a captured tun or tap interface.

Three other rules were rejected by reasoning. Doubting all UDP of a router that has a tunnel would erase the bills of the clients that it masquerades.
Counting the outer packets instead of the inner ones would erase the bill of their destination. Finding the program's own sockets needs the right to trace other processes.

**Test:** `LiveTunnel.ReportsTheRemoteEnd*`, `SecondKeysTest.CountsNoOuterHeaderBetweenARouterAndItsTunnelPeer`, and the case `vxlan_customer` of
`test_live_forwarding.py`. The test kernel has only VXLAN and tun. For IPsec, a raw socket consumes the ESP packets instead of a security association.

The tests of programs and IPsec fail with that rule disabled. A cluster with a UDP tunnel program on a tun interface billed 101,400 of 50,000 bytes before the fix, and exactly 50,000 after it.
The original script and its control pass.

**Cost:** A new optional field, which controllers and collectors of 0.5.0 ignore. Packets of `external` tunnels take the slow path of the process. On a router with a tun or tap interface,
the traffic of its own servers, such as BGP and SSH, is unproven too, and the process reads the kernel's socket tables once per second. `byte_coverage` has both kinds of packets in its divisor, so it falls.

**Still open:** A program's tunnel counts twice if the router is its TCP client (`LiveTunnel.ListsThePortOfAnAcceptedConnectionButMissesThatOfAClient`), or has not yet received a packet of it
(`LiveTunnel.MissesATunnelOnWhichAProgramOnlySends`). Both tests are expected to fail. Neither the packets nor the socket tables tell such a tunnel from the router's own requests.

Listing every TCP connection was tried. It passes the first test, but only by listing any client port, such as those of the router's own uploads. Their traffic, which counts today, would be unproven. Peers never expire, so each
reconnection would also take one of the 1,024 sockets, beyond which masqueraded traffic is unproven too. It was not kept.

**A limit without a fix:** A reviewer (a model) suspected that a forged router address in an outer packet hides inner fragments. Reading confirms it: the later fragments then count as recorded already.
A packet that really comes from that router across a carrier has the same bytes, and counting those is [bug 404](404-external-tunnel-counts-twice.md). Port counters include them.
