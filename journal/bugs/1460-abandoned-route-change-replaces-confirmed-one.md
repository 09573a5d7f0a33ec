# An abandoned change of the route tables replaced a confirmed one

Found by the fault checker (a model), by reading the route store with bugs 303 and 304 in mind. It was never released.

1. A paused collector applied `routes remove` or `routes import` after its client had given up and a later import of the same time was confirmed.
   The confirmed table was gone, and the flows of its epochs had no routes or the wrong ones.
2. An entry whose write had failed on one replica could have the sequence number of a later, confirmed entry. The content's hash then decided, so the failed one won half of the time.

The collector now confirms the client's connection after it has read the catalog, as for registrations, and entries of one sequence number apply in the order of their requests' times.

Tests: `test_route_table_faults.py`, `RouteServiceTest.FailedImportNeverReplacesALaterConfirmedOne` and `ChangeOfADisconnectedClientIsNotSaved`.

**Cost:** One round trip and a delayed acknowledgement per change.

**Not covered:** The catalog is no consensus log. A request that changes nothing saves no entry, so it does not cancel a failed write that one replica holds.
A collector of another shard that pauses between its check and its forwarding relies on noticing the closed connection. `routes list` shows the result in both cases.
