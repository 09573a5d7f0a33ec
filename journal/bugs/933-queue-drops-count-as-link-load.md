# Bug 933: Dropped packets counted as link load

**Found by:** the tester of the capture fixes (a model). With `ip ttl set 64` and a shaper that delivered 32 of 100 packets, the link stated 100, and rows
had 73,000 bytes. 0.5.0 stated 32 and 91,000, so this was a regression of the fixes of 405 and 406.

**Cause:** A departure record closed the packet's entry in the table of arrivals, so the drop tracepoint could not mark it. This is also the cause of 412.

**Fix:** The departure record takes the arrival's place in that table, and the tracepoint marks it. A dropped departure is not on the link, and its arrival
is `(discarded)`. The rule that gave rewritten TTLs a departure record is gone (see 406).

**Test:** `LiveSource.AChangedPacketThatTheOutputQueueRefusesIsDiscardedAndNotOnTheLink`, which failed before the fix.

**Limit:** As for an unchanged packet, a drop is missed if the process has read the record before it.

**Cost:** One more update of the table of arrivals for each departure record.
