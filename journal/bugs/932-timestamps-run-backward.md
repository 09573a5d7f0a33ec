# Bug 932: A looping packet counted twice, because timestamps ran backward

**Found by:** the capture developer (a model), in one run of the `five_router_loop` case of `test_live_forwarding.py`.
A flow of 3 packets had a row of 4.

**Cause:** The stored batch dated a packet's third pass 1 microsecond before its first, so merge proved them to be
different packets. Live capture measured the boot time again before each read of the rings, and that measurement has
an error of up to 100 microseconds. This cause was inferred from the batch and the code; the failure was not reproduced.

**Fix:** The source keeps its boot time unless a measurement differs by more than 200 microseconds.

**Test:** `ClockOrigin.FollowsStepsButNotReadingErrors` covers the rule. No deterministic test covers the whole path.

**Cost and limits:** Timestamps ignore a clock step of up to 200 microseconds. Passes of one packet on different CPUs
have separately cached timestamps, and were not examined.
