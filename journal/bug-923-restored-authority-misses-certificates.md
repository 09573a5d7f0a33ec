# Bug 923: `revoke` in a restored directory missed later certificates (partly open)

**Found.** The reviewer of the access fixes (a model) restored a directory from before a renewal and revoked the operator. etcd still accepted the renewed certificate.

**Cause.** etcd revokes by serial number, and the backup lacked the renewal's.

**Fix.** A renewed etcd certificate keeps its serial number.

**Test.** `RevocationCoversEtcdCertificatesThatWereRenewedAfterTheBackup` in `tests/common/revision/revision_test.cc`.

**Cost and limits.** Serial numbers of the etcd authority are unique per key, not per certificate. A key that was issued after the backup and then lost still cannot be revoked; `revoke` warns of that. The same holds, without a warning, for a renewal by release 0.5.0 after the backup.
