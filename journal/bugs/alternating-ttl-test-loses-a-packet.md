# The test of alternating TTLs once counted 2 of 3 packets

**Found by:** one run of `test_live_forwarding.py` on a loaded machine.

**Cause:** Most likely the IPv4 identification 0, and not the load. Such a packet is identified by its UDP checksum, which a veth with checksum offload leaves incomplete. It then has no identity, and merge
rightly keeps only the TTL with the most bytes. The case sends 180 consecutive identifications from a random start, so 0 is among them in one run of 360.
A rule that sets the identification of each middle packet to 0 gave the same 2 of 3 packets for every flow. The records of the original run were not available to confirm it.

**Fix:** The test's client sends complete checksums, as a real host does on the wire. The case `alternating_ttl_with_identification_0` failed without that. No assertion changed.

**Rejected:** Taking 0 as an identification if the checksum is incomplete. A network card may complete the checksum between two passes of the packet, which would then have two identities and count twice.
