# Bug 403: A customer's tunnel counted twice

**Found by:** the capture tester (a model). A customer that sent 200,000 bytes through a VXLAN tunnel to a router was billed 410,000.

**Cause:** Merge discounted outer packets only between two routers' endpoints.

**Fix:** A router finds the remote end of each `external` tunnel, from an inner and an outer packet that share a buffer, and reports it as a tunnel peer.
Peers travel with the translated prefixes, so every router's checkpoints and manifests have them. Merge makes tunnel protocols between an endpoint and a
peer `unproven_bytes`, in both directions and at whichever router recorded them.

Two other rules were rejected by reasoning. Doubting all UDP of a router that has a tunnel would erase the bills of the clients that it masquerades.
Counting the outer packets instead of the inner ones would erase the bill of their destination.

**Test:** `LiveTunnel.ReportsTheRemoteEnd*`, `SecondKeysTest.CountsNoOuterHeaderBetweenAnEndpointAndItsTunnelPeer`, and the case `vxlan_customer` of
`test_live_forwarding.py`. Only VXLAN was run, because the test kernel has no other tunnel.

**Cost:** A new optional field, which controllers and collectors of 0.5.0 ignore. Packets of `external` tunnels take the slow path of the process. Other UDP
between a peer and a router's address is unproven too. A router lists at most 4,096 peers ([949](bug-949-widened-tunnel-peers.md)). `byte_coverage` has both kinds of packets in its divisor, so it falls.

**Still open:** A tunnel that a program handles, such as OpenVPN, copies each packet, and IPsec without an interface has no tunnel interface. Both still count twice
(`LiveTunnel.MissesTheRemoteEndOfATunnelThatAProgramHandles`; IPsec by reading). Pairing the packets by time and size instead was rejected by reasoning: on a busy
router it makes every DNS server a peer.
