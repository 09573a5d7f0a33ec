# Bug 404: NAT and fragments counted twice behind a tunnel that is mapped to `external`

**Found by:** the capture tester (a model). With source NAT at the tunnel's far end, 200,000 bytes were billed as 400,000. Packets of 9,000 bytes that were
fragmented for the tunnel gave 1,667,600 instead of 900,000.

**Cause:** The far router took itself for the ingress. It recorded the translated key and the later fragments, which merge cannot relate to the first router's record.

**Fix:** A packet whose outer packet came from a router's endpoint is not entering, so the rules of a transit router apply to it. NAT before an `external`
tunnel had the same fault, and now saves a translation record. So does a router that fragments a TCP or UDP packet, for the later fragments, which may also return from a scrubber.

**Test:** three cases of `LiveTunnel`, which failed before the fix, and the cases `vxlan_external_with_*` of `test_live_forwarding.py`, which assert exact totals.
`LiveSource.APacketThatThisRouterFragmentsCountsAsItArrived` now expects the fragments' translation record; no cluster with a scrubber was run for that.

**Cost:** One translation record for each flow that a router other than the ingress translates into an `external` tunnel, and one for each pair of addresses whose packets it fragments.

**Second fix:** A packet that visited a scrubber still counted twice if a router translated it on its way there or back, and so did fragments that the scrubber made. The interface map now has the neighbor
`scrubber`. What arrives there is not entering, and what is translated toward it has a translation record: the two rules of a tunnel between routers. Plain packets stay on the fast path.
The cases `scrubber_*` of `test_live_forwarding.py` assert exact totals. All three failed with the interface mapped to `external`; the later fragments added 43,920 bytes to 270,000.
`SampledMergeTest.CountsAPacketOnceThatIsTranslatedBeforeOrAfterAScrubber` replaces two expected failures, whose records such a router no longer writes.

**Limits:** A scrubber that is mapped to `external` counts as before. So does a packet that is translated toward a scrubber while that router's records are absent, because it returns without a previous router.
`SampledMergeTest.CountsAPacketAgainAfterAScrubberWithoutItsTranslationRecord` expects that failure.

**Why the map must say it:** No router can tell a scrubber's interface from a customer's. Each sees one packet leave with one key and one enter with another, exactly as for two packets. The saved records are the same in both cases, so no rule of merge can separate them.

A translation record for every packet that an egress router translates was tried. With it, merge counted a packet once that was translated on its way to a scrubber. But plain NAT at an egress then saved a second record, whatever
the flow's hash (`LiveTunnel.NatKeepsTheReceivedKeyOnlyIfThePacketComesFromAnotherRouter` showed it). A carrier-grade NAT would fill its table with those and shed the flows that it records today, so it was not kept. It also
does nothing for a translation on the way back, or for fragments.

A second rule was rejected by reasoning. Doubting entering packets with a pool's address would erase the flows of the
customers that the same pool masquerades at the ingress.
