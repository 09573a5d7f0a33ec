# Bug 914: A router on the feed's host could not start after a rename

**Found by:** a tester of the operator's procedures (a model). The router exited with status 2, because `interfaces.csv` named a
router that `deployment.toml` lacked.

**Cause:** The feed installed the shared `deployment.toml`, but not the tables of other roles, while the router was stopped.

**Fix:** A node also updates the tables that exist on its host. A router that was itself renamed meanwhile finds its directory
by its certificate.

**Test:** `RevisionTest.FeedUpdatesTheFilesOfAStoppedRouterOnItsHost`.

**Cost and limits:** Revisions for routers and the feed carry more tables. Routers do not receive `demands.csv`, which can take
megabytes, so a stopped controller whose host runs only a router still needs a copy after a rename.
