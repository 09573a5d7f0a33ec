# Bug 909: a TCP export lost a message at every retry

- **Found by** the clients tester (a model).
- **How it showed:** A peer that accepted, read the templates and closed cost 133 of 601 flows in 12 s.
- **Cause:** The first `send` after a FIN succeeds.
- **Fix:** The first message after a FIN counts as sent only once it is acknowledged.
- **Test:** `TcpDestinationTest.FailsTheFirstMessageAfterTheReceiverHasClosed`. It failed with the fix disabled.
- **Rejected:** Failing at every FIN would refuse a receiver that closes only its own direction. A second test covers that.
