# Bug 34: A flow that is fragmented before its owner lacks its later fragments (open)

**Found by:** the developers (models). A tester (a model) found a second trigger, bug 941: `br_netfilter` reassembles before a captured bridge, and the router fragments again.

**Cause:** The owner cannot tell fragments that were made inside the network from those that the ingress has recorded, so it counts only the first.

**Not fixed:** Two designs were rejected by reasoning, and neither was built. Ending the path at the fragmenting router records a flow twice under one version, and makes that router
the egress in the traffic matrix. Recording the later fragments there counts them twice if an earlier router owns the flow.

**Test:** `LiveFragments.OmitsTheLaterFragmentsThatAnEarlierRouterHasMade` and `tests/known_bugs/capture/bridge_reassembly_loses_fragments.py` are expected to fail.

**Cost:** None, because nothing was changed.
