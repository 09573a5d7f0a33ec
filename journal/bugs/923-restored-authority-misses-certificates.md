# Bug 923: `revoke` in a restored directory missed later certificates

**Found.** The reviewer of the access fixes (a model) restored a directory from before a renewal and revoked the operator. etcd still accepted the renewed certificate.

**Cause.** etcd revokes by serial number, and the backup lacked the renewal's.

**Fix.** A renewed etcd certificate keeps its serial number. The directory keeps `known-certificates.crt`, which revisions carry to the controllers. `publish` extends it from the collectors' signed revision, also one of release 0.5.0, and from the nodes' reports. `revoke` covers every known certificate of the name, and leaves a record, so that `publish` also revokes earlier keys that it finds afterwards. One revoked serial number revokes all known ones of that key.

Revoking every unknown key at `publish` was rejected: the operator may be about to copy that key back. Deriving each replacement's serial number from the former one was rejected too: two replacements of one key would share it.

A lead said that a renewal in a restored directory makes a revoked etcd key valid again. It keeps the revoked serial number, so that needs a deleted `etcd.crt`; the rule by key covers it.

**Test.** `LostKeyTest`, `RevocationCoversEtcdCertificatesThatWereRenewedAfterTheBackup`, `RevocationCoversASerialNumberThatOnlyTheStoredRevisionHas` and `RenewalInARestoredDirectoryDoesNotValidateARevokedKey` in `tests/common/revision/revision_test.cc`. All failed with new serial numbers at renewals and without the recovery of certificates. `UnrecordedSerialNumberIsNotRevoked` expects the failure of the remaining case.

**Cost:** Each report grows by its node's certificates, about 700 bytes for a router. A certificate that release 0.5.0 issued after the backup is unknown if neither a node nor the stored revision has it. That is always so for the operator's: its random serial number exists only in the lost directory and with the key's holder, and a CRL can name nothing else. No fix is possible for it short of a new etcd authority.
