# Bug 108: A fenced router's share was saved twice

**Found by:** the history tester (a model). From the third epoch without a leader, a third of all flows was saved twice.

**Cause:** Only the leader renewed fences, while the version that had moved the ranges stayed in force. Then the fix of
[102](102-all-routers-fenced.md) kept a fenced router's records under every plan that expected a loss, although its
ranges had moved. That fix also weakened promise 5, whose wording is restored.

**Fix:** Collectors write the fences; see [921](921-fence-on-one-shard.md). A share moves whole or not at all. The leader
checks each plan for hashes of the router that have no other owner on a path. It publishes no such fence, and ends an
existing one by giving the former ranges back. The expected coverage no longer decides anything.

**Tests:** `ControllerTest.FenceLastsWithoutLeader`, `RefusesNoBatchesIfAPathHasOnlyUnreachableRouters` and
`ShareMovesWholeAlthoughItOverflowsTheOtherTables` failed before their fixes. `FenceIsSuspendedWhileNoOtherRouterCanOwnAPartOfTheShare`
fails with the suspension disabled, and expects the failure below.

**Cost:** Versions have two new fields. If the plan leaves hashes unassigned, as under a lasting overload, a dead router's
share stays a gap, of which 0.5.0 regained a part. A key rotation then waits until the router returns or is retired. Each rejected
attempt takes one solve. Where the new owners overflow, the fenced router's records of the flows that they refuse are refused
too, as in 0.5.0.

An edge router that also has transit traffic is usually not fenced at all. For `a`, `r`, `b` in a line, only `a` can record the flows from `a` to `r`, and only `b` those from
`r` to `b`, but both contexts also carry the flows from `a` to `b`. The simulation has only edge routers, and its basic seeds no longer
reach a fence. The requirement of a `fenced` gap therefore moved to `KeepsEveryPromiseWhileARouterIsCutOffForLong`.

**Rejected:** Refusing only the moved ranges. One hash of one context can have a new owner on some paths and none on others, and a router does not
know a flow's path. Requiring a plan without overflow would have left a gap of 78% on some paths of the test, instead of 14%.

## Partial fences

A [later design](../partial-fences.md) refuses only the moved ranges after all, and gives a range back as soon as one path lacks its owner. Only those ranges are then recorded twice, until that version, as in any
version change. `FencedRouterRegainsThePartOfItsShareThatNoOtherRouterCanOwn` and `FenceMovesOnlyTheRangesThatGainAnOwnerOnEveryPath` replace the suspension's test and the one with only unreachable routers.

## Epochs without a quorum

A shard without a quorum in the second half of an epoch saved no fence for it. A collector now saves the complete fences of the epochs in which its
attempts failed, up to 64, if no version that was in force then has been deactivated since. `VersionServiceTest.SavesTheFencesOfEpochsWithoutAQuorumAfterwards`
failed before that. Saving fences for all epochs since the last success was rejected: after a forward clock step, it would create epochs that have not begun.

**Open:** Both sets of records are saved in these cases, and merge removes the duplicates.

- The fence is incomplete, because the ranges moved only after the epoch began, or the router's former ranges are unknown after a key rotation.
  `FenceTest.IncompleteFenceRefusesTheRecordsThatOtherRoutersHave` expects this failure.
- The router uploads as soon as the quorum returns, or all replicas were stopped. To prevent that, replicas would have to defer every router's delayed batches until they have
  heard from a leader. `VersionServiceTest.SavesTheFencesOfEpochsInWhichAllReplicasWereStopped` expects this failure.
