# Bug 913: Bills stated `byte_coverage` 1 while a retired router still forwarded

Found by a tester (a model). Such a bill lacked half or all of its bytes.

**Cause.** Entering bytes were counted only at active edge routers.

**Fix.** They are unknown if a router received bytes from a neighbor that is not active and has no manifest.

**Test.** `CompletenessTest.IngressBytesAreUnknownWhileAnInactiveRouterForwards`.

**Cost.** `byte_coverage` is also empty if that neighbor only forwards transit traffic.
