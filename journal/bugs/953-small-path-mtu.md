# Bug 953: a UDP export lost flows on a path with a small MTU

- **Found by** the clients tester (a model), after a reviewer's lead.
- **How it showed:** Behind a link with an MTU of 1,420, 450 of 1,201 flows were logged as exported and never arrived.
- **Cause:** Path MTU discovery forbade fragmentation, so a router dropped the datagrams of one round trip.
- **Fix:** IPv4 routers may fragment the datagrams. Over IPv6, messages have at most 1,232 bytes, which fit every path.
- **Test:** `UdpDestinationTest.LosesNothingOnAPathWithASmallMtu`. It failed with path MTU discovery enabled again. The tester's script passes.

**Cost:** Over IPv6, the same `--rate` carries about 15% fewer flows.
