# Bugs 702 and 703: clients stayed with a collector whose disk stalled or failed

**Found by:** the storage tester and the client tester (both models).

**Symptom:** With blocked disk calls, the collector stayed `healthy` and a query had no answer after 40 s. With a failed
file system, it answered with status 500.

**Cause:** Only a write that returned an error changed the replica's state, and only some disk errors gave status 503.

**Fix on the collector:** `MonitoredDisk` records the running calls. After 10 s in one of them, the state is `disk_stalled`,
and requests that need the store get status 503. While the replica has a read or write error, so does any request that
fails. Clients abandon a request that is already blocked when their probe sees that state.

**Test:** `tests/cluster/test_disk_faults.py` blocks a segment's `open` with a FIFO. No test isolates the change from status
500 to 503.

**Cost:** A disk that takes over 10 s for one `fsync` refuses requests until it returns. A stall shows only once the replica
itself uses the disk, which is at the latest at the next epoch's uploads.
