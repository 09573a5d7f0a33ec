# Bug 963: a UDP export tried one address, and a run without output fixed `--from`

- **Found by** the clients tester (a model).
- **How it showed:** `udp://localhost` never reached a receiver on IPv4. After such a failed run, an earlier `--from` was ignored, so 1,200 of 1,801 flows were not sent.
- **Cause:** Connecting a UDP socket succeeds for any address. The state took an epoch that had only been marked for one that had been sent.
- **Fix:** If the first message is refused, the export tries the name's next address, since [bug 987](987-udp-export-leaves-receiver.md) only if that is a loopback address. `--from` can extend the period until an epoch has a revision or a log entry.
- **Test:** `FindsTheReceiverAtEitherAddressOfAName` and `AnEarlierStartCountsUntilAnEpochIsOutput`. Both failed with the fixes disabled.

**Cost:** A refusing address delays the first session by 0.3 s.
