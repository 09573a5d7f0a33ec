# Bug 46: TSan reports races in concurrent TLS handshakes (no defect)

- **Found by** a run of `scripts/sanitize thread` (by a model).
- **How it showed:** Eight reports of `ASN1_STRING_cmp` against `ASN1_STRING_set`.
- **Cause:** Read in the source of OpenSSL 3.0.19, `crypto/x509/v3_purp.c`. The handshakes of one `SSL_CTX` share the authority's `X509`. The first one decodes its subject key identifier in `ossl_x509v3_cache_extensions` (`ASN1_STRING_set`), under the certificate's lock, and then stores `ex_cached` with release order. A later one loads `ex_cached` with acquire order, skips the lock, and compares that identifier in `X509_check_akid` (`ASN1_STRING_cmp`). The accesses are thus ordered. Debian's libcrypto is not instrumented, so TSan sees its calls of `memcpy` and `memcmp`, but not these atomics.
- **Fix:** None is needed. The project changes an `SSL_CTX` only before it shares it, and a new certificate gets a new one.
- **Test:** None. The reports' full stacks were not kept, so this explanation rests on the two function names; TSan was not run again.

**Cost:** none.
