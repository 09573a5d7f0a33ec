# Bug 933: dropped packets count as link load (open)

Found by the tester of the capture fixes (a model), in one run without a control. With `ip ttl set 64` and a shaper that delivered 32 of 100
packets, the link stated 100, and rows had 73,000 bytes. 0.5.0 stated 32 and 91,000, so this is a regression of the fixes of 405 and 406.

By reading, the new condition in `complete_arrival` closes the arrival, so the drop tracepoint cannot mark it. The tracepoint should
cancel a departure record too. No fix was attempted, and no test shows it.
