# Bug 972: A router that was retired without ever running blocked closing

Found by the operator tester (a model), who added a router with a misspelled name and corrected it. It is a variant of [bug 942](942-added-router-blocks-closing.md).

**Cause.** A retirement excused `no_manifest` only after a manifest that showed a drain.

**Fix.** It also does if the router has no retained manifest. A router that was cut off from its start until its retirement is excused too,
as a retired router's fenced epochs are.

**Test.** `StoppedRouterClosingTest.AcceptsARetiredRouterOnlyIfItHasNeverReported` failed before the fix. The tester's script passes with it.

**Cost:** None.
