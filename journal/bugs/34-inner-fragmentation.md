# Bug 34: A flow that is fragmented before its owner lacks its later fragments (open)

**Found by:** the developers (models). A tester (a model) found a second trigger, bug 941: `br_netfilter` reassembles before a captured bridge, and the router fragments again.

**Cause:** The owner cannot tell fragments that were made inside the network from those that the ingress has recorded, so it counts only the first.

**Not fixed:** Ending the path at the fragmenting router, with a translation record, was tried. The script of bug 941 then billed all 600,000 bytes instead of 345,000. It was not kept, for three reasons from reading: it
records a flow twice under one version; it makes that router the egress in the traffic matrix; and one fragmented packet makes all unfragmented ones of its flow unproven, as in
`SampledMergeTest.KeepsTheRowOfAFlowWhoseKeyATranslatedOneGets`, although they count today.

Recording the later fragments at that router was rejected by reasoning: it counts them twice if an earlier router owns the flow.

**Test:** `LiveFragments.OmitsTheLaterFragmentsThatAnEarlierRouterHasMade` and `tests/known_bugs/capture/bridge_reassembly_loses_fragments.py` are expected to fail.

**Cost:** None, because nothing was changed.
