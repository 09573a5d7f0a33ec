# A paused collector applied an abandoned registration

Found by the billing tester (a model).

The client failed over from a paused collector, and a new customer was registered afterwards. The collector resumed and applied its copy of
`--replace`, which ended that customer's prefix. Requests had no identity, and were appended after whatever the log then held.

An entry now commits only directly after the entries that it was checked against. `billing register` and `withdraw` send a random `request_id`, which
the entry stores, so a copy returns the first result. An id does not help if the client gave up before any copy was applied. So they
also send `expected_version`, and only a running client repeats the request after a conflict. A table without changes takes an entry too,
because it confirms a state that an abandoned request must not alter.

A request without these parameters is checked anew after a conflict, unless its client has disconnected. A collector cannot
notice a client that gave up behind a partition, so programs that call the API should send both.

Tests: `RegistryLogTest.AppliesARequestIdOnce`, `RefusesADelayedRequestAfterAConfirmedOneWithoutChanges` and
`DiscardsARequestWhoseClientDisconnectedDuringAPause`. All failed on the former code.

Cost: one more request per command, and four small objects for a table without changes.

The original script passes with the fix.
