# Slow disk syncs failed registrations

Found when the cluster tests ran on an overloaded machine: `billing register` failed with "no quorum" on all three healthy replicas.

**Cause.** A quorum call fails after 0.4 epochs without progress, at most 4 s. The syncs of both replicas had to fit into that time, and the
registry's log needs four writes where 0.5.0 needed one. Delaying every sync by 0.9 s gave the same error with epochs of 4 s.
The first guess, a replica that had not caught up, was wrong: the message blamed the peers.

**Fix.** While the local write is pending, or a peer that answers is copying, a write waits 10 s for each disk and a read 4 s. The error then names the disks.

**Tests.** `SlowDiskTest`, with one replica down. Three of its cases failed with the longer timeouts disabled.

**Cost.** A request to a replica with a stalled disk fails over later. With every sync delayed by 0.3 s, a registration now takes about 15 s.
With 0.9 s it still fails, with the new error.
