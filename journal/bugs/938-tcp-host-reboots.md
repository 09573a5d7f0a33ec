# Bug 938: a TCP export discarded epochs while the receiver's host rebooted

- **Found by** the connectors tester (a model).
- **How it showed:** 5,610 of 7,203 flows arrived.
- **Cause:** A host that is down sends no reset, so records filled the send buffer and were logged as sent.
- **Fix:** After an idle period, the records wait until the templates are acknowledged.
- **Test:** The test of bug 909 covers that wait. The script that showed the bug needs a second network namespace and a minute.
- **Cost:** One more round trip after each idle period.
