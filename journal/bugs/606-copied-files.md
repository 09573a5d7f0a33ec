# Bug 606: a missed revision overwrote files that were copied later

**Found.** The operations tester (a model) revoked a token by copying the files to a collector that had been down during a `publish`. The collector installed the missed revision and accepted the token.

**Cause.** The shared marker is not copied with the shared files, so it said that they were older than the revision.

**Fix.** Installed shared files get the revision's modification time. A file that is later than both the marker and the revision stays. Revocations are merged whatever the times are.

Trusting the node directory's marker alone was rejected: it does not cover a copy of only the changed files.

**Test.** `MissedRevisionReplacesOnlyTheFilesThatWereNotCopiedLater`, `MissedRevisionKeepsATableThatWasCopiedAlone` and the two after it in `tests/common/revision/revision_test.cc`. `test_missed_revision_does_not_undo_a_copied_revocation` in `tests/cluster/test_restores.py` fails with release 0.5.0.

**Cost and limits.** An outdated file that is copied after the signing stays until the next revision, and `status` lists the node. A table stays alone, unless the revision renames a router (see bug 922). On a host without a marker, a copy counts as later only if the node's key was there before the signing.
