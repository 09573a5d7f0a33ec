# Bug 924: a revocation on one node made `publish` fail without a reason

**Found.** The reviewer of the access fixes (a model) copied a revocation to one host and restored the directory. Every `publish` then exited with 1.

**Cause.** Nodes keep revocations since the fix of bug 601, and `publish` silently skipped one that a single node reports.

**Fix.** Each revocation gets a proof in `access.toml`, a digest keyed with the authority's key. One report with a valid proof is enough, as is the signed revision. The first fix only named the entry to copy.

**Test.** `ProvenRevocationOfOneNodeIsRecovered` and `UnprovenReportOfOneNodeChangesNeitherAccessListNorHashKeys` in `tests/common/revision/revision_test.cc`. Both failed with the proofs and the message disabled. `RevocationWithoutProofOnOneNodeIsNotRecovered` expects the failure of the remaining case.

**Cost:** A proof is a `[[revoked_key]]`, so that release 0.5.0 reads the file; its `revoked_keys` metric counts proofs too. An entry that 0.5.0 or an editor wrote has no proof. If only one node has it, it cannot be told from a compromised node's, so `publish` names it and exits with 1. The two reports are equal byte for byte, so a rule that accepted one would let any router revoke every collector for good.

## Closed by [one signed revision](../one-revision.md)

A copied revocation is now a signed revision, so one host suffices. An unsigned one stays in force on its host and no longer fails `publish`. See `RestoreTest.RevocationThatWasCopiedToOneHostIsRecovered` and `UnsignedRevocationStaysInForceOnItsHostOnly`.
