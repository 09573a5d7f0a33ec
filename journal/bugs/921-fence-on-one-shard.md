# Bug 921: A fence that one shard had saved refused records although no range moved

**Found by:** a tester of the sampling core (a model). With one shard cut off, 150 to 210 of 1,000 flows were missing per epoch.

**Cause:** The leader wrote fences first and moved the ranges afterwards. Fences and versions were two states that could
disagree, which also caused [108](108-fence-lapses-without-leader.md) and [28](28-short-terms-extend-fence.md).

**Fix:** The versions are the only state. A version moves the ranges at an epoch boundary, and collectors derive each epoch's
fences from the versions in force. A fence refuses batches only once the preceding version is deactivated, which proves the
takeover.

**Tests:** `ControllerTest.RefusesNoBatchesWhileAShardPreventsTheRangesFromMoving` and
`ControllerTest.RangesStayWithTheOtherRoutersIfAReturnIsSavedInAFencedEpoch`, which failed before the fix.

**Cost and limits:** A version that starts or ends a fence defers other versions for about one delivery time. If a shard has
no quorum for the second half of an epoch, it [saves that fence later](108-fence-lapses-without-leader.md#epochs-without-a-quorum).

**The tester's script** gave no verdict after the fix. In its runs, on an overloaded machine with unoptimized programs,
connections to the collectors timed out after the partition, and the oracle did not finish. The tester saw a similar error in a
control run before the fix.

**Beside a leader of 0.5.0,** by reading only: if that leader saves a router's return after the middle of an epoch, new collectors have already fenced
that epoch, and the leader does not wait for its end. The former owners still record the ranges until then, unless their tables fill. The
report has a `fenced` gap in either case.
