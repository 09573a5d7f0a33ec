# Bug 3: NAT to a new address during the NAT router's outage counts twice (open)

**Found by:** the developers (models), when they designed [translation records](../address-translation.md).

**Cause:** Only the NAT router's process can relate the two keys, and it is down. No saved object names the new address.

**Not fixed:** To every other router, such a packet looks like an untranslated one. The only safe rule would doubt every flow that may have passed a stopped router, and so lower
unrelated bills at each restart. That rule was tried. It made the test below pass, and turned an untranslated transit flow's 100 bytes into `unproven_bytes`
(`CountsNoTranslatedAddressWhileItsRouterIsAbsent`), so it was not kept.

No exact rule exists: a packet that the stopped router translates to an address, and one that enters elsewhere with that address and passes it, leave the same records and manifests. Reading the NAT rules in advance would not name
the addresses of replies, which are those of any client.

Three more rules were rejected by reasoning:

| Rule | What stands in the way |
|---|---|
| Doubt only the contexts that the observed contexts connect to an incomplete translator | It is safe for a known translator. But one capture drop there makes all transit records behind it unproven, including flows that only share a link with its traffic. |
| Doubt replies under their key before the translation, which has the known pool address | It covers new clients, but not a new pool address, and replies to known clients would then count under neither key. |
| A pinned eBPF program collects the addresses while the process is down | Collectors learn them only after the restart, so answers are too high until then, and every packet pays for a second pair of filters. |

**Test:** `SecondKeysTest.CountsAnAddressThatIsFirstUsedWhileItsRouterIsAbsent` is expected to fail.

**Cost:** none.
