# Bug 922: a missed revision was installed in part

**Found.** The reviewer of the access fixes (a model) edited `deployment.toml` on a controller that had missed a new router. It got the new topology beside the former router list, and could not start again.

**Cause.** The fix of bug 606 decided for each file alone.

**Fix.** The files that name routers stay or are replaced together. A modification time in the future does not count.

**Test.** `EditedDeploymentIsNotMixedWithTheTopologyOfAMissedRevision` in `tests/common/revision/revision_test.cc`.

**Cost and limits.** A table that was copied later keeps a revision that renames a router from being installed, and `status` lists the node.
