# Bug 506: a UDP export discarded epochs while the host was down

- **Found by** the clients tester (a model).
- **How it showed:** None of 2,400 flows arrived after the host returned, and the state listed them as sent.
- **Cause:** Without `IP_RECVERR`, Linux reports no unreachable host on a UDP socket, and a failed neighbor lookup takes 3 s, against a wait of 300 ms.
- **Fix:** The socket has that option. After an idle period the records wait until the templates have left the queue, and after 5 s of idleness for another 3.5 s, which covers the lookup of a router on the way.
- **Test:** `UdpDestinationTest.FailsBeforeTheRecordsIfTheHostIsUnreachable`. It failed with the fix disabled.
- **Cost:** 3.5 s of delay per epoch for a receiver on another host.
- **Limit:** While a stale neighbor entry still accepts frames, or ICMP is filtered, the sender has no evidence. That is part of bug 20.
