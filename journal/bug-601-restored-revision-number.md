# Bug 601: running nodes ignored a revision after a restore

**Found.** The operations tester (a model) restored the directory and the collectors from revision 1 while other nodes had revision 3. `publish` made revision 2 and exited with 0, and a revoked key still worked.

**Cause.** The number came from the collectors and the directory alone, and a node with a greater number counted as up to date. A forced revision also replaced `access.toml` and `etcd.crl` by older ones, and a revoked token left no trace.

**Fix.** `publish` fetches the nodes' reports, numbers the revision above all of them, and adds their revocations to the directory. Nodes with a greater number are listed in `nodes_ahead`, and a running one makes `publish` fail. Nodes never remove a revocation. A revoked token is a `[[revoked_key]]` entry, because release 0.5.0 refuses a file with a new table.

Downloading the last signed revision from a collector was the first design. It does not help when the collectors are restored too.

**Test.** The `RestoreTest` cases in `tests/common/revision/revision_test.cc`.

**Cost and limits.** Each node report grows by about 80 bytes per revocation. Tokens that release 0.5.0 revoked have no entry, so a backup from before that revocation brings them back. A node that has not reported to any answering collector is not considered; `status` lists it once it reports.
