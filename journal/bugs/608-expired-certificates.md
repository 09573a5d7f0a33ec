# Bug 608: a forced revision installed expired certificates

**Found.** The operations tester (a model) published a backup whose certificates had expired. No client could connect afterwards.

**Cause.** Neither `publish` nor the nodes checked a certificate's validity.

**Fix.** `publish` reissues expired certificates, and renews all if the directory is outdated or a node reports a later expiry. Nodes skip an expired certificate. A revoked etcd certificate is not renewed, because a new serial number would make its key valid again.

**Test.** `ExpiredCertificateIsNeitherPublishedNorInstalled` in `tests/common/revision/revision_test.cc`. With release 0.5.0, the test of all restores in `tests/cluster/test_restores.py` fails because earlier certificates return. The first test failed with the check of validity disabled.

**Cost:** None.
