# Bug 943: The feed took a leaf router with an outdated `router_id` for down, in a complete history

**Found by:** a tester of live capture (a model). The report lacked a-b-c, which the traffic took, and the feed logged nothing.

**Cause:** An unnamed OSPF router made the history incomplete only if it joined two named ones.

**Fix:** It also does if it is attached to a router whose neighbor in the deployment's topology has no adjacency. The log names both.

**Test:** `OspfTracking.ALeafRouterWithAnotherIdLeavesAGap`. It fails with the fix disabled. The original script passes.

**Cost:** If a router has an OSPF neighbor outside the deployment, histories are incomplete while one of its other neighbors is down.
