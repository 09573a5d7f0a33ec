# Bug 401: A tunnel counted twice in an epoch in which one end went down

**Found by:** the capture tester (a model). 400,000 bytes through a VXLAN link gave rows of 820,000 bytes if the
tunnel interface went down, or its router's process crashed, later in the epoch.

**Cause:** Merge needs both endpoints to discount the outer packets. A manifest listed only its own router's, as they
were at the epoch's end, and a checkpoint listed neither endpoints nor translators.

**Fix:** Each checkpoint and manifest lists the endpoints and translators of all routers that were known at any time
of the epoch.

**Test:** three cases of `LiveManifestTest`, which fail with the fix disabled. The original script passed with a crash.
With the interface down it passed in two of three runs. In the other, all outer bytes were unproven, but the total was
134 bytes above the script's limit.

**The 134 bytes are a real packet.** The far end still sends into the tunnel, such as its router solicitations. The host whose interface is down answers each
with an ICMP error, which crosses the carrier and enters the network at the far router. In a run with one more such packet and an nftables counter for ICMP on the
carrier, that counter showed 2 packets and 268 bytes. The only further row had protocol 1, `dst_port` 771 (port unreachable), 2 packets and 268 bytes. The inner rows had
exactly the 400,000 sent bytes. The script is therefore wrong when it compares all rows with the UDP that it sent, and nothing remains open.

**Cost:** A manifest grows by 6 or 18 bytes for each address of each router with a tunnel. Manifests of
0.5.0 stay as they are.

**Review:** The capture tester (a model) reproduced the 134 bytes as one real ICMP error. It found the tests less strict than the script: none takes a real tunnel down, or kills its router, and then checks rows.
