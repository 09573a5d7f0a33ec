# Bug 601: running nodes ignored a revision after a restore

**Found.** The operations tester (a model) restored the directory and the collectors from revision 1 while other nodes had revision 3. `publish` made revision 2 and exited with 0, and a revoked key still worked.

**Cause.** The number came from the collectors and the directory alone, and a node with a greater number counted as up to date. A forced revision also replaced `access.toml` and `etcd.crl` by older ones, and a revoked token left no trace.

**Fix.** `publish` fetches the nodes' reports, numbers the revision above all of them, and adds their revocations to the directory. Nodes with a greater number are listed in `nodes_ahead`, and a running one makes `publish` fail. Nodes never remove a revocation. A revoked token is a `[[revoked_key]]` entry, because release 0.5.0 refuses a file with a new table.

Release 0.5.0 revoked a token by removing it. The first `publish` from a directory that it wrote therefore revokes each of its tokens that a later revision lacks, or two nodes that have had it.

The collectors' signed revision alone is not enough, because they may be restored too.

**Test.** The `RestoreTest` cases in `tests/common/revision/revision_test.cc`. `test_no_restore_undoes_a_rotation_a_revocation_or_a_renewal` in `tests/cluster/test_restores.py` restores each combination of the three backups. With release 0.5.0 it fails at the first, and all collectors then accept the revoked token. `TokenThatWasDistributedAndRemovedByCopiesReturns` expects the failure of the remaining case.

**Cost:** Each node report grows by about 80 bytes per revocation. If 0.5.0 both distributed and revoked a token by copying only, nothing tells it from a token that was never distributed, and it returns: in both cases the backup has the token and no node has a trace of it. Revoking every such token would end those that were created and not yet published. A node that has not reported to any answering collector is not considered; `status` lists it once it reports.

## Closed by [one signed revision](../one-revision.md)

`publish` revokes each token of 0.5.0 that no collector accepts. One that was never distributed never worked, so nothing is lost. See `RestoreTest.TokenThatRelease5DistributedAndRemovedByCopiesStaysRevoked`.
