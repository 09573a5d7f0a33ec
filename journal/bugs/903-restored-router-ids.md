# Bug 903: a restored directory swapped router ids

**Found.** A tester (a model) restored a directory from before two routers were added, and added them again in another order. Each then had the other's history and port bills.

**Cause.** Ids follow the order of addition, and a revision was only checked for the number of routers.

**Fix.** A revision cannot change a router's `first_epoch`, which differs when it is added again. The error says which files to copy back.

**Test.** `RoutersThatAreAddedAgainCannotTakeExistingIds` in `tests/common/revision/revision_test.cc`.

**Cost and limits.** A second addition within the epoch of the first is not detected.
