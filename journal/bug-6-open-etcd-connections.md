# Bug 6: a revoked key keeps its open etcd connections (open)

**Found.** A known issue of release 0.5.0.

**Cause.** etcd reads its CRL only during a handshake.

**Fix.** None. The product has no process that may close etcd's sockets or restart it, so the documented revocation ends with a restart of the members. etcd's user authentication is checked per request, but it names users by common name, so each key would need a new name, with a migration of running clusters. That was not attempted.

**Test.** `tests/known_bugs/operations/revoked_key_stays_usable.py` is expected to fail.

**Cost and limits.** None.
