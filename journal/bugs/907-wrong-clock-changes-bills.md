# One collector's wrong clock dated registrations and shortened bills

Found by a tester (a model).

A collector that was an hour ahead applied a transfer without `from` an hour late. One that was behind, while a peer was down, truncated
an ended period at full coverage and backdated a withdrawal. Billing took the present from that one clock.

A closing, and a registration that depends on the present, now ask the other replicas for their time. If some answer and none agrees, the status is 503, and the client
fails over. A bill does so only if it ends at the present and replication has shown that the peers are ahead.

Test: `ClockCheckTest`. Both cases failed with the check disabled. The original script addresses only the wrong collector, so both of its cases now stop at that refusal.

Cost: one request to a peer per such change. While one replica is down and the clocks of the other two differ, neither accepts such a change.

`WithdrawsAndClosesOnlyIfAPeerHasTheSameTime` was added after a review, and not run without the check.

**Review:** The operator tester (a model) confirmed by reading that the script no longer applies. It found the tests weaker; a withdrawal and a closing were added. The client's failover from such a collector has no test.
