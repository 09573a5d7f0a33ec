# Ending a registration

A row overrode others only during its own period. So a `to` date added to an open row changed nothing, and yesterday's list
undid a withdrawal.

| Option | Result |
|---|---|
| A `to` ends everything later of that customer | Rejected: repeating a first contract would delete its renewal. |
| A `to` ends only rows that began before it | Failed a test: a row without `from` begins now, so it looked like a renewal and survived an earlier end. |
| The same, but a row that amends an assignment inherits its start | Chosen. |
| Clip an outdated row at the withdrawal | Rejected: an intended correction would succeed without effect. |
| Refuse it unless `--reinstate` is given | Chosen, also for past ends by `to`, by `--replace` and by a transfer. |
