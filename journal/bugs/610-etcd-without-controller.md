# Bug 610: an etcd member without its controller accepts a revoked key (partly open)

**Found.** The operations tester (a model) revoked the operator's key while a controller was stopped. `publish` exited with 0, and the etcd member on that host accepted the key.

**Cause.** Only the controller installs `etcd.crl`.

**Fix.** `publish` names each member whose controller is behind and has not reported every revocation, and exits with 1. The member itself still accepts the key until its controller starts or the file is copied: no other process of the product runs on that host. The tester's script therefore still shows the bug.

**Considered.** Read in the source of etcd 3.4.23: a member takes revocations only from that local file (`pkg/transport/listener_tls.go`). Its users and roles are replicated, but with them the JSON gateway, which controllers use, refuses every certificate that has a common name (`embed/serve.go`), so controllers of 0.5.0 would lose etcd during an upgrade. They do not apply to peer connections either. Stopping a member together with its controller would cost etcd a vote at each controller failure, and would not cover a controller that is cut off.

**Test.** `test_publish_names_an_etcd_member_that_lacks_a_revocation` in `tests/cluster/test_restores.py`. The expected failure beside it shows the open part.

**Cost:** If any etcd certificate is revoked and no collector has a report of a stopped controller, `publish` exits with 1 although the member may have the list.
