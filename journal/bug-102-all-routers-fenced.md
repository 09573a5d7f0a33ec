# Bug 102: All routers were fenced when the servers were cut off

**Found by:** the history tester (a model). After a partition of 12 epochs between routers and servers, 11,978 of
22,004 flows were left.

**Cause:** The leader fenced each silent router without asking whether another one could take its ranges.

**Fix:** No fence starts while more than half of the started, undrained and unfenced routers are unreachable, or none
is reachable. The timeout restarts when that outage ends, because routers do not reconnect at the same moment.

**Test:** `ControllerTest.FencesNoRouterWhileMostAreUnreachableOrReconnecting`, which failed before the fix.

**Cost and limits:** If most routers fail within one timeout, their ranges stay gaps until enough return or are
retired. A fenced router's records are still refused as a whole, including flows that pass no other router. A rule
that required reachable neighbors was rejected: it would never fence a failed router behind another.
