# Bug 914: A router on the feed's host could not start after a rename

**Found by:** a tester of the operator's procedures (a model). The router exited with status 2, because `interfaces.csv` named a
router that `deployment.toml` lacked.

**Cause:** The feed installed the shared `deployment.toml`, but not the tables of other roles, while the router was stopped.

**Fix:** A node also updates the tables that exist on its host. A router that was itself renamed meanwhile finds its directory
by its certificate.

Routers do not receive `demands.csv`, which can take megabytes. A controller that is behind its host's revision therefore starts without
demands that it cannot read, and gets the new file with that revision.

**Tests:** `RevisionTest.FeedUpdatesTheFilesOfAStoppedRouterOnItsHost`, and `test_only_the_demands_of_an_earlier_revision_may_name_unknown_routers`,
which failed before its fix. It replaces the expected failure that a router updates `demands.csv`.

**Cost:** Revisions for routers and the feed carry more tables. Such a controller plans from measurements alone until its next restart or revision.

The first test fails with the update of the tables reverted.
