# Bug 613: a router that missed a change of all collector addresses stayed behind

**Found.** The configuration tester (a model) published new addresses while a router was down.

**Cause.** Only collectors supplied revisions.

**Fix.** Controllers receive the whole revision, keep it in memory and offer it. A node takes that offer if no collector makes one for two report intervals.

**Test.** `test_router_that_missed_a_change_of_all_collector_addresses_catches_up` in `tests/cluster/test_restores.py`.

**Cost and limits.** One more small message per node, controller and report interval. A node that also missed the change of every controller's address knows no live address, and needs a copy of the files.
