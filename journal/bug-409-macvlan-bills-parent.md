# Bug 409: A port was billed for what a macvlan above its interface sent

**Found by:** the capture tester (a model). An idle customer was billed the 200,000 bytes of a second customer on a macvlan.

**Cause:** The transmit tracepoint runs for each interface of a stack, and the parent counted every frame.

**Fix:** The rule of [bug 937](bug-937-macvlan-arrivals-not-billed.md). If such a macvlan appears while the process is down, the
parent's counts of that time are discarded, and stated as uncounted. Counting only frames with the parent's own source address was
rejected, because a bond that balances by link address, or a redirecting filter, would then lose bytes silently.

**Test:** `PortAttribution.AMacvlanWithAnotherPortOrANeighborDoesNotCountForItsParent` and two more. They fail with the fix disabled. The original script passes.

**Limits:** An ipvlan has its parent's link address, and a macvlan in another network namespace is not listed. What they send
still counts for the parent's port, whose wire it uses.
