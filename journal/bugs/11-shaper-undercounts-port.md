# Bug 11: Port counters skip some frames that a shaper's timer sends (open)

**Found by:** the differential capture test, and reproduced by the capture tester (a model). In the latest run, 3,321,500 delivered bytes
were billed as 3,308,000, with `min_coverage` 0 and one unmeasured epoch.

**Cause:** One modified Linux 7.3 does not always run the tracepoint program for such frames ([batched-capture.md](../batched-capture.md)).
A tc filter precedes the queue, and the driver's counter has neither epochs nor IP sizes, so neither can replace it.

**What the bill states:** The comparison with the driver's counter gives a gap once more than four frames are missing. It takes an offloaded
packet for its segments, while a veth counts it once, so offloaded packets can hide the loss. A tolerance of 0 was considered and not tried:
it would not help with those packets, and would give false gaps for drivers that count frames of their own.

**Tests:** `tests/known_bugs/capture/known_11_shaper_undercounts_port.py` shows the bug. `LivePorts.FramesThatAShapersTimerSendsAreCountedOrAGap`
lets the timer send 300 packets, and requires the count or a gap, within that tolerance. It passes on both that kernel and Debian's 6.1. The
differential test demands exact bytes, so its shaper still uses the timer only under `scripts/test-debian-kernel`.

**Cost:** None; the counters are unchanged.
