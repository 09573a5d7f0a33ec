# Bug 7: `revoke` misses etcd certificates that 0.4.0 renewed (open)

**Found.** A known issue of release 0.5.0.

**Cause.** Release 0.4.0 overwrote the former certificate, and etcd revokes only by serial number.

**Fix.** No fix is possible with a CRL: the random serial number exists only in copies of that certificate. `publish` now keeps every certificate that a node still reports (bug 923).

**Test.** `UnrecordedSerialNumberIsNotRevoked` in `tests/common/revision/revision_test.cc` is expected to fail.

**Considered.** etcd 3.4.23 can demand a host name in every client certificate (`AllowedHostname` in `pkg/transport/listener.go`). A new name at each revocation would exclude all earlier certificates, but also those of every controller and member that has not yet received its renewal, so one stopped host would lose its access. It was not built.

**Cost:** Such certificates expire two years after they were issued.
