# Bug 960: a large OSPF broadcast network ended every controller

**Found by:** the code review's tester (a model), by reading. A unit test confirmed the exception; no cluster was run.

**Symptom:** The feed makes all routers of one broadcast network adjacent, and 160 of them have 4,096,000 contexts. The planner's thread
threw, on leaders and followers, which ends the process. The feed repeats its state after each start.

**Cause:** The limit of 4 million contexts was checked only where the planner builds its graph.

**Fix:** If reported or observed links would exceed the limit, the controller logs an error and plans on the links that it knew before.

**Test:** `OversizedTopologyTest.PlanningContinuesOnTheKnownLinks`, which fails with the fix disabled.

**Cost:** Contexts on the omitted links get no ranges, so their flows can be missing. Reports do not depend on the planner's topology.
