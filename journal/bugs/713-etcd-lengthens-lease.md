# Bug 713: A failover took 12 s, because etcd lengthened the lease

**Found by:** the code review (a model), with `--path-delay-ms 400`.

**Cause:** etcd grants no lease below 1.5 election timeouts, and `init` derives that timeout from the path delay.

**Fix:** A follower asks etcd for the lease's remaining time, and revokes it if it was not renewed for 5 s. That is safe, because
etcd checks each write of a leader.

**Test:** `test_lease_that_etcd_has_lengthened_is_revoked`.

**Cost:** One more etcd request per campaign attempt.

The test fails on the programs of 0.5.0, which revoke no lease.
