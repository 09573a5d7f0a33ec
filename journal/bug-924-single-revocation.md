# Bug 924: a revocation on one node made `publish` fail without a reason

**Found.** The reviewer of the access fixes (a model) copied a revocation to one host and restored the directory. Every `publish` then exited with 1.

**Cause.** Nodes keep revocations since the fix of bug 601, and `publish` silently skipped one that a single node reports.

**Fix.** `publish` names the node, the revocation and the entry to copy.

**Test.** `ReportOfOneNodeChangesNeitherAccessListNorHashKeys` in `tests/common/revision/revision_test.cc`.

**Cost and limits.** `publish` still exits with 1 until the operator confirms the entry, because one compromised node must not revoke others.
