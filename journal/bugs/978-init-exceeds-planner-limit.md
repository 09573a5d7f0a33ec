# Bug 978: `init` accepted a network that no controller can plan

**Found by:** the lead developer (a model), from a contradiction between the documents.

**Symptom:** `init` wrote a deployment of 4,001 routers and exited with 0. The planner refuses more than 4,000; that a controller then fails was read, not run.

**Cause:** Only the planner checked its limits on routers and contexts.

**Fix:** `init`, with or without `--update`, applies the planner's check before it writes a file.

**Test:** `test_network_beyond_the_planners_limit_is_refused` in `tests/cli/test_init.py`. Its first command exits with 0 without the fix.

**Cost:** None.
