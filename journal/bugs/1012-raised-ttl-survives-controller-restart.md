# Bug 1012: A raised-TTL flag survived a controller's restart

**Found by:** the capture reviewer (a model). A router stopped raising TTLs while the controller was down. Afterwards, flows that alternated between two owners kept 120,000 of 240,000 bytes. The fix of 994 had missed this case.

**Cause:** The new controller had no entry for that router, and routers changed only the entries that a list had.

**Fix:** A complete list replaces the flags of all routers. Translated prefixes stay as before.

**Test:** `LiveManifestTest.KeepsRaisedTtlsUntilACompleteListLacksThem`, which failed before the fix. The original script passes.

**Cost:** A new controller's list is complete after 60 s, so the flag lasts that much longer.
