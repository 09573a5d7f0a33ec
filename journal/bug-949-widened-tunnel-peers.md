# Bug 949: Many tunnel peers erased the bills of masqueraded UDP

**Found by:** the reviewer of the capture fixes (a model). With more than 64 peers and NAT on one router, a prefix bill had 0 of 200,000 bytes. This was a regression of the fix of 403.

**Cause:** Peers were widened to 64 prefixes, like translated addresses. Merge then took UDP from the router's address to other hosts in them for outer packets.

**Fix:** Peers are single addresses, up to 4,096 for each router.

**Test:** `TranslatedPrefixesTest.ContainsNoHostBetweenTunnelPeers`.

**Cost and limits:** Each peer takes about 10 bytes of every router's manifest, or 23 for IPv6. Peers are not forgotten while their router's process runs, and the tunnels of further ones count twice.
