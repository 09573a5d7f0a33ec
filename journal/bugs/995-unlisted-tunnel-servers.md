# Bug 995: A program's tunnel counted twice in three setups of its server

**Found by:** the capture tester (a model). About 204,000 of 100,000 bytes were billed if a TCP server closed its listening socket, was behind a port redirect, or had its address in a `local` route.

**Cause:** The rule of [403](403-customer-tunnel-counts-twice.md) compared the key before NAT with the interfaces' addresses and the listening sockets.

**Fix:** It uses the port after NAT ([993](993-delayed-reply-becomes-tunnel.md)), asks the routing table for other addresses, and takes a TCP connection for a server's if its port is outside the clients' range.
A transparent proxy's packets have no local destination before NAT, so they still count.

**Test:** `LiveTunnel.ReportsTheRemoteEndOfAProgramBehindARedirectOrALocalRoute`, which failed before the fix, and `ListsThePortOfAnAcceptedConnectionButMissesThatOfAClient`, which was written after it.
The original script passes with each trigger.

**Cost:** On a router with a tun or tap interface, each check also reads up to 1,024 TCP connections of each IP version. A server without a listening socket is missed beyond those, or with a port in the clients' range.
