# Bug 976: A fence without former ranges refused records that no other router had

**Found by:** a reviewer (a model), by reading. A test of the controller confirmed it: after a key rotation, two drained edge routers left a path
with only the fenced router, and its batches were refused in each of the next six epochs.

**Cause:** The leader checks a fenced router's former ranges against each plan. After a key rotation or a retirement, and in a fence that a leader of 0.5.0 began, those
ranges are empty, so the check passed for every plan. The router still records its ranges under the former key.

**Fix:** Such a router counts as the owner of every hash. While a path through it has a gap, its fence refuses nothing, and continues, because there are no ranges to give back.
A version of 0.5.0 gives complete fences only if it expects full coverage. A router that is replaced again in mid-epoch has a complete fence only from the next epoch on.

**Tests:** `ControllerTest.FenceAfterAKeyRotationRefusesBatchesOnlyWhileAllPathsAreCovered` and
`VersionServiceTest.VersionWithoutFormerTablesRefusesNoBatchesIfItExpectsALoss`. Both failed before the fix.

**Cost:** While such a gap lasts, the router's records are saved beside its neighbors'. Merge removes the duplicates.
