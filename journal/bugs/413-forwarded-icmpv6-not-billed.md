# Bug 413: A port did not count forwarded ICMPv6 packets with a neighbor discovery type

**Found by:** the capture tester (a model). 100,000 bytes of type 135 with the hop limit 255 crossed the network, and were billed as 0.

**Cause:** The type and the hop limit alone exempted a packet.

**Fix:** An arriving packet is exempt only if its destination is link-local or one of the router's addresses, which each check copies
into a map. A routed packet cannot leave with the hop limit 255, so transmission keeps its rule.

**Test:** `PortAttribution.OnlyNeighborDiscoveryForTheRouterIsExempt`. It fails with the fix disabled. The original script passes.

**Cost:** Each check lists the addresses. Unicast neighbor discovery for a new address counts until the next check.
