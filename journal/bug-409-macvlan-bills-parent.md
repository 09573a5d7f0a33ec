# Bug 409: A port was billed for what a macvlan above its interface sent

**Found by:** the capture tester (a model). An idle customer was billed the 200,000 bytes of a second customer on a macvlan.

**Cause:** The transmit tracepoint runs for each interface of a stack, and the parent counted every frame.

**Fix:** The rule of [bug 937](bug-937-macvlan-arrivals-not-billed.md). If such a macvlan appears while the process is down, the
parent's counts of that time are discarded, and stated as uncounted. Counting only frames with the parent's own source address was
rejected, because a bond that balances by link address, or a redirecting filter, would then lose bytes silently.

**Test:** `PortAttribution.AMacvlanWithAnotherPortOrANeighborDoesNotCountForItsParent` and two more. They fail with the fix disabled. The original script passes.

An ipvlan has its parent's link address, so their frames cannot be separated. If the map gives it another port or a neighboring router, the parent's port is now stated as uncounted. With the parent's
own port it counts once (`PortLayoutTest.ThePortOfAParentIsUncountedIfTheMapCountsItsIpvlanElsewhere`, which fails without the rule; the test kernel has no ipvlan).

**Cost:** One more lookup for each frame of a parent with macvlans. The port of a parent with such an ipvlan has coverage 0.

**Still open:** A macvlan in another network namespace is not listed, and the map cannot name it. Like any macvlan without a port, it counts for its parent when it sends. What it receives looks like a frame for
another host and is missing (`PortAttribution.OmitsWhatAMacvlanInAnotherNamespaceReceives`). Listing other namespaces was not tried.
