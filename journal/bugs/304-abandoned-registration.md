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

## Requests without `expected_version`

After it has read the log, the collector now sends a TLS 1.3 KeyUpdate message and waits for its TCP acknowledgement. A host whose client has
given up answers with a reset, and one behind a partition does not answer. So the entry can only follow a state that was read while the client
still waited. A collector of another shard does the same, and forwards the request with that version. A redirect or a 1xx response would
have broken existing clients.

Tests: `RegistryLogTest.DiscardsARequestWithoutAVersionWhoseClientGaveUpBehindAPartition` and
`ServerTest.ConfirmsTheConnectionOfAWaitingClientWithoutAffectingTheResponse`.

**Cost:** One round trip and a delayed acknowledgement.

## TLS 1.2

It has no such message, and OpenSSL writes no empty record. Every response begins with `HTTP/1.1 `, though, so the server sends one of those
bytes early for each confirmation. A tenth one, after nine conflicts, completes them to `100 Continue` and begins again.

Tests: the three cases of `ConnectionCheckTest` failed before the fix. They replace a script with real collectors and TLS 1.2, which passed with the fix.

**Cost:** The same round trip. An HTTP/1.0 client gets status 503 after nine conflicts.
