# Bug 102: Fences discarded flows that no other router had

**Found by:** the history tester (a model). After a partition of 12 epochs between routers and servers, 11,978 of
22,004 flows were left.

**Cause:** The leader fenced each silent router, and collectors refused all of its records, whether or not another router
had taken its ranges.

**Fix:**

- No fence starts while more than half of the routers that own ranges are unreachable. The timeout restarts afterwards.
- A router encodes the records that no other router can replace in batches of their own, which no fence refuses.
- A fence refuses the other batches only if the takeover is proven for the whole epoch. See
  [921](921-fence-on-one-shard.md) and [108](108-fence-lapses-without-leader.md).

**Tests:** `ControllerTest.FencesNoRouterWhileMostAreUnreachableOrReconnecting`,
`ControllerTest.RefusesNoBatchesIfAPathHasOnlyUnreachableRouters`, `FenceTest.IncompleteFenceRefusesNothing` and
`RouterTest.FlowsThatPassNoOtherRouterHaveBatchesThatNoFenceRefuses`. All failed before their fixes.

**Cost:** A router with local or discarded flows uploads more batches. Routers of 0.5.0 do not separate them.

**Rejected:** Filtering a refused batch into a
new one could count flows twice if one replica had stored the original.
