# Bug 414: Fragmented GRE gave a false `link_loss` gap and low rows

**Found by:** the capture tester (a model). 180 delivered fragments gave about 120 packets and `min_coverage` 0.333. If the last fragments came first, a quarter of the bytes was missing.

**Cause:** The ingress counts each fragment and later routers count each datagram, and the link's ends were compared by those counts. A fragment that preceded its first one was dropped.

**Fix:** Links are compared by their packets on the wire ([406](406-own-traffic-hides-link-loss.md)), and fragments are joined in any order ([936](936-later-fragment-is-not-added.md)).

**Test:** `LinkReadings.FragmentsThatTheTargetJoinsAreNoLoss`, and `LiveFragments.ADatagramWithoutPortsCountsTheFragmentsThatArriveInAnyOrder`, which failed before the fix.

**Still open:** A later owner counts one packet and one header for each datagram, so the original script still fails. That router sees the same fragments whether
they were made outside or inside the network, and counting each would be too high in the second case. That was tried: 300 datagrams of 2,020 bytes gave 900 packets and 618,000 bytes instead of 606,000. The frames are
equal in both cases, so the owner has no exact rule. `tests/known_bugs/capture/portless_fragments_false_link_loss.py` is expected to fail.

**Cost:** Those of bugs 406 and 936.
