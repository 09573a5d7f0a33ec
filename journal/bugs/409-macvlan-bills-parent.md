# Bug 409: A port was billed for what a macvlan above its interface sent

**Found by:** the capture tester (a model). An idle customer was billed the 200,000 bytes of a second customer on a macvlan.

**Cause:** The transmit tracepoint runs for each interface of a stack, and the parent counted every frame.

**Fix:** The rule of [bug 937](937-macvlan-arrivals-not-billed.md). If such a macvlan appears while the process is down, the
parent's counts of that time are discarded, and stated as uncounted. Counting only frames with the parent's own source address was
rejected, because a bond that balances by link address, or a redirecting filter, would then lose bytes silently.

**Test:** `PortAttribution.AMacvlanWithAnotherPortOrANeighborDoesNotCountForItsParent` and two more. They fail with the fix disabled. The original script passes.

An ipvlan has its parent's link address, so their frames cannot be separated. If the map gives it another port or a neighboring router, the parent counts nothing, and its port is stated as uncounted. The first version
kept counting, and so billed those bytes to both. With the parent's own port it counts once (`PortLayoutTest.ThePortOfAParentIsUncountedIfTheMapCountsItsIpvlanElsewhere`; the test kernel has no ipvlan).

A macvlan in another network namespace cannot be in the map, so it counts for its parent's port, like any macvlan without a port. What it received was missing, because the process cannot list it. The ingress filter now looks up
a frame for another link address in the parent's own list of unicast addresses, which needs no process (`PortAttribution.AMacvlanInAnotherNamespaceCountsForItsParent`, which failed before the fix, and passes on Debian's kernel too).

**Cost:** One more lookup for each frame of a parent with macvlans, and a tree search for each frame for another link address. The port of a parent with such an ipvlan has no bytes and coverage 0.
