# Bug 7: `revoke` misses etcd certificates that 0.4.0 renewed (open)

**Found.** A known issue of release 0.5.0.

**Cause.** Release 0.4.0 overwrote the former certificate, and etcd revokes only by serial number.

**Fix.** No fix is possible with a CRL: the random serial number exists only in copies of that certificate. `publish` now keeps every certificate that a node still reports (bug 923).

**Test.** `UnrecordedSerialNumberIsNotRevoked` in `tests/common/revision/revision_test.cc` is expected to fail.

**Cost and limits.** Such certificates expire two years after they were issued.
