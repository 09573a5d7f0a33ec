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

**Second fix:** A program's tunnel still counted twice if the router was its TCP client, or had received no packet of it. On a cluster, 180 packets of 100 bytes gave rows of 19,976 and 23,040 outer bytes
beside the inner ones. The rule is now that on a router with a tun or tap interface, every socket that is open at the check may be a tunnel's, and that sent packets reveal its peer as consumed ones do.
The test of the port against `ip_local_port_range` is gone.

| Socket of a TCP client | Result |
|---|---|
| The local port, kept forever | Tried in 0.6.0. Each reconnection takes one of the 1,024 sockets, beyond which masqueraded traffic is unproven too. |
| The remote port | Rejected by reasoning. It survives reconnections, but masqueraded clients of the same server are unproven, and after 16 servers on port 443 those of most others. |
| Both ports, until an epoch after it closes | Chosen. It matches no other flow. The controller replaces a router's connections with each report, and still unites everything else. |

A UDP socket that has only sent is such a connection too. The first draft kept its local port forever, like a server's. But a resolver always has requests in flight at the check, and would have used up the sockets in minutes.

The router's own uploads and sessions are now unproven too, where a router records them, and only if it has such an interface. No forwarded flow is affected, and the eBPF programs are unchanged.
The tests are the cases `program_*` of `test_live_forwarding.py`, which failed before, `LiveTunnel.ReportsOnlyTheConnectionOfATcpClientAndUntilAnEpochAfterItsEnd`, `LiveTunnel.ReportsATunnelOnWhichAProgramOnlySends`
and `EndpointDirectoryTest.KeepsEveryTunnelSocketButOnlyTheLatestConnections`.

**Limits:** A socket that closes before the check, which runs once per second, is missed (`LiveTunnel.MissesATunnelWhoseSocketClosesBeforeTheCheck`, expected to fail). So may be a TCP client beyond the first 1,024 connections in the kernel's table. Without the check, the requests of a
resolver on the router would use up the sockets within seconds.

**A limit without a fix:** A reviewer (a model) suspected that a forged router address in an outer packet hides inner fragments. Reading confirms it: the later fragments then count as recorded already.
A packet that really comes from that router across a carrier has the same bytes, and counting those is [bug 404](404-external-tunnel-counts-twice.md). Port counters include them.
