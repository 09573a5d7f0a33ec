# Bug 966: A drained and stopped router blocked closing once its last manifest had expired

Found by reading (a model), and shown on a cluster by the operator tester (a model). Every period was refused with `fenced`.

**Cause.** Only the router's last manifest told that it was drained.

**Fix.** If a router was deployed in an expired epoch and has no retained manifest, the stored versions decide: none may give it ranges.
A drained router that was only cut off for the whole retention is excused too. It has no flows to deliver, and a port bill that lacks its
counts still fails the check of the last epoch.

A downtime now extends to the router's last fence. It used to end at the first one, so each fenced epoch repeated the search.

**Test.** `StoppedRouterClosingTest.AcceptsADrainedRouterWhoseLastManifestHasExpired` failed before the fix. Three neighboring cases stay refused. The tester's script passes with the fix.

**Cost:** Such a closing reads every retained epoch once.
