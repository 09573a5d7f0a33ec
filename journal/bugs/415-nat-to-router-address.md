# Bug 415: Delivered UDP was labeled as discarded if NAT gave it two routers' addresses

**Found by:** the capture tester (a model). All 20 rows were `(discarded)`, and the links had no load.

**Cause:** The departure was skipped as a tunnel's outer packet, so its arrival never left.

**Fix:** Such a departure is matched by its buffer and headers. Later routers skip the packet, so its path ends there, under the key with which it arrived. A router
that translates it back saves a translation record; by reading, the next router would otherwise have counted it again.

**Test:** `LiveSource.APacketThatNatGivesTheAddressesOfATunnelIsForwardedUnderItsOwnKey` and `APacketFromWhichNatRemovesTheAddressesOfATunnelIsNotCountedAgain`. Both fail with the fix disabled.

**Cost:** One translation record for each flow that a router translates back.

**Limit:** If the packet is also reassembled or fragmented, it is still labeled as discarded. Its bytes count once.
