# Bug 42: browsers and curl accept a revoked collector (open)

**Found.** A known issue of release 0.5.0.

**Cause.** They trust `ca.crt` and do not read `access.toml`.

**Fix.** None. The check belongs to the client, and the key's holder controls the server. Only a new authority or short-lived certificates would end its validity for such clients, and neither was attempted. curl checks a CRL only if its user passes one, and the product cannot add one to a browser.

**Test.** `tests/known_bugs/operations/revoked_key_stays_usable.py` is expected to fail.

**Cost:** None.
