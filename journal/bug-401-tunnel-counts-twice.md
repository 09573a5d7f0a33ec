# Bug 401: A tunnel counted twice in an epoch in which one end went down

**Found by:** the capture tester (a model). 400,000 bytes through a VXLAN link gave rows of 820,000 bytes if the
tunnel interface went down, or its router's process crashed, later in the epoch.

**Cause:** Merge needs both endpoints to discount the outer packets. A manifest listed only its own router's, as they
were at the epoch's end, and a checkpoint listed neither endpoints nor translators.

**Fix:** Each checkpoint and manifest lists the endpoints and translators of all routers that were known at any time
of the epoch.

**Test:** three cases of `LiveManifestTest`, which fail with the fix disabled. The original script passed with a crash.
With the interface down it passed in two of three runs. In the other, all outer bytes were unproven, but the total was
134 bytes above the script's limit. That is the size of an ICMP error for the one 106-byte tunnel packet of that run,
which would be a packet of its own; the row's protocol was not recorded.

**Cost and limits:** A manifest grows by 6 or 18 bytes for each address of each router with a tunnel. Manifests of
0.5.0 stay as they are.
