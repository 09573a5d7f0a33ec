# Bug 3: NAT to a new address during the NAT router's outage counts twice (open)

**Found by:** the developers (models), when they designed [translation records](address-translation.md).

**Cause:** Only the NAT router's process can relate the two keys, and it is down. No saved object names the new address.

**Not fixed:** To every other router, such a packet looks like an untranslated one. The only safe rule would doubt every flow that may have passed a stopped router, and so lower
unrelated bills at each restart. It was rejected by reasoning, and not tried.

**Test:** `SecondKeysTest.CountsAnAddressThatIsFirstUsedWhileItsRouterIsAbsent` is expected to fail.

**Cost:** none.
