# Bug 405: Link loads omitted later fragments and translated packets

**Found by:** the capture tester (a model). `matrix --links` showed 150,000 of 810,000 bytes for fragments, and no row
after a transit NAT.

**Cause:** Link loads were sums of flow contexts, from which the rules for fragments, multicast and NAT remove the next hop.

**Fix:** `LinkCounters` counts arrivals and departures by their real neighbors, before those rules apply. Manifests
have the counts as `link_readings`.

**Test:** `LiveSource.LinksCountFragmentsAndTranslatedPackets` and `LinkReadings.ReplaceTheSumsOfContexts`; the second
was seen to fail with the fix disabled. The original script passes with exact counts.

The outer packets of the routers' tunnels were still missing, because they were skipped before they were counted, and had no record at their first router. They now count on
every link that they cross. `LiveTunnel.LinksCountTheOuterPacketsThatTheRouterSendsForwardsAndReceives` failed before that. UDP that two routers with tunnels send
each other, such as BFD, looks the same and counts too.

**Cost and limits:** A new optional manifest field, and two more counter updates per packet, whose time was not
measured. Epochs of 0.5.0 routers, and those that neither end counted completely, still use the sums of contexts.
