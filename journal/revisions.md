# Changing a running cluster

With 400 routers, a new shard or a renewal took about 410 copies and restarts, a router that missed a shard's deadline
lost its records, and nothing showed a collector with an outdated access list. The options below were compared by
reasoning. Only the chosen ones were built, and nothing was measured beyond three routers.

| Decision | Rejected | Chosen |
|---|---|---|
| Distribution | etcd or the leader: changes must work without controllers. A stored object: reads need a quorum. | Nodes pull from any collector. The signature makes one copy enough. |
| Storage | The data directory: two sources of truth, and etcd and local clients would not see the files. | The node's deployment directory, as a copy would do. Markers are copied with the directories. |
| Hash keys | Copies only, or plain text through collectors | One CMS envelope per router |
| Collector | Restarting the listener waits for the longest request, on all three replicas at once. | New services behind the same listener |
| Router | Rebuilding it as after a crash splits the epoch. | Setters; the table changes its size at the epoch's end. |
| etcd revocation | Users and roles would need new credentials for every client. | A CRL, which etcd reads at each handshake. Open connections survive it. |

## The late shard

The first design split every spooled batch at once. That is wrong: a cut-off replica may hold the original, its peers copy
it later, and every flow is then stored twice. The router now needs the statement of all three replicas that they lack it.
`LateShardTest.BatchThatAnUninformedReplicaHoldsIsNotSplit` covers this. The price is that the split waits for a dead replica.

A flow in such an unsplit batch counts twice if an informed router stored it on the new shard. A replica now defers uploads once a peer
knows more shards, so that takes a replica that is both late and cut off. Two complete remedies were rejected by reasoning. Marking
another shard's rows as unproven needs the layout in every merge revision. Storing nothing without a recent word from a peer changes
the behavior in every partition.

## The live test

`test_revisions.py` adds and retires a router, changes a budget, rotates the key, renews all certificates, moves a collector
to another address and adds a shard, with a paused controller, a cut-off router and a stopped collector.

- Its first run stopped because the test had not copied `access.toml` to the new router, which therefore stayed behind.
- Its second run had all 1,080 flows, but 9 differed, and those that were printed had too few packets. The test had assumed
  exact counters throughout, although merge may understate a flow that a version moves in mid-epoch. It now demands
  exact counters for flows with one owner per epoch, and no excess for the others.

## Left open

A controller loses its load estimates for any change of `deployment.toml`, even an address. The seeded simulation does not
run the distribution protocol.

## A flow across the key rotation

The live test failed in two later runs. In the one that we traced, nine flows spanned the epoch boundary at which the hash key changed, and so
changed their router. Merge counted 38 or 46 of their 50 packets and stated the rest as `unproven_bytes`, as its rules require. The test had
allowed for moves only within an epoch. For a move at a boundary it now requires that counted and unproven bytes add up to those sent.
