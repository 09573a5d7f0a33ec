# An outdated list without `from` undid withdrawals and transfers

Found by the billing tester (a model).

Registering yesterday's `customer,prefix` list gave a withdrawn or transferred prefix back to its former customer. The parser set `from` to
the present, and the planner took that for a deliberate later date.

A row now records that it had no `from`. Such a row is refused if its customer has lost the resource and does not hold it again. A change
without `from` is also binding on a collector whose clock has not reached it yet.

Tests: `RegistrationRulesTest.RefusesAnOutdatedListWithoutDatesAfterEachKindOfEnding`, and `FollowsAModelOfListsWithoutDates`, which compares
300 random files with a small model. Both failed on the former code. `RegistrationTest.ReplacesTheListOfOneBasisFromNowOn` relied on the bug, and now passes `reinstate`.

Cost: a returning customer needs a `from` or `--reinstate`.

The original script passes with the fix.
