# Bug 6: a revoked key kept its open etcd connections

**Found.** A known issue of release 0.5.0.

**Cause.** etcd 3.4.23 reads its CRL only after a handshake (`pkg/transport/listener_tls.go`), and the restart that closes the connections was left to the operator.

**Fix.** The unit starts etcd through `flowstitch-etcd`, which stops it after `etcd.crl` has changed, so that systemd restarts it. The members wait 15 s for each other. etcd's users, which it checks per request, were rejected for the reasons in [610](610-etcd-without-controller.md).

**Test.** `tests/cli/test_etcd_launcher.py`, which failed when the launcher did not stop etcd. It runs the launcher without systemd. The original script starts `etcd` itself instead of the unit's command, so the fix does not apply to it, nor to an operator who does the same.

**Cost:** Each revocation of an etcd certificate restarts every member, as the operator had to. With one member down, etcd lacks its quorum for those seconds. The third member keeps a connection for about 30 s.
