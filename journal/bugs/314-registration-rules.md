# Six registration rules did not hold

Found by the billing tester (a model). The tests are in `RegistrationRulesTest`, and each failed on the former code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An end was dropped beside a successor | One row was kept per `from` | Rows that only end an assignment have their own list | `KeepsAnEndBesideASuccessor` |
| An outdated list erased a scheduled withdrawal and its successor | The successor cleared the period's withdrawal flag | Each former customer has the flag | `KeepsAScheduledWithdrawalThatHasASuccessor` |
| A past `to` of a first registration was undone | Only overridden periods counted as ends | Every end counts | `KeepsAPastEndOfTheFirstRegistration` |
| A new customer was backdated into a closed period | Accounts without resources were skipped | They count for closed periods | `RefusesANewCustomerInAClosedPeriod` |
| `StarkCorp` and `Stark Corp` were two customers | Folding kept one space, and missed no-break spaces | It drops all spaces | `RefusesNamesThatDifferOnlyInSpacing` |
| Registering the listing changed owners | "Now" had microseconds, which the listing omits | It is rounded up to a second | `RegisteringTheListingChangesNothing` |

Times with fractions that an earlier release stored, or that a file states, are still listed without them. Printing fractions would
break programs that parse the listing. A row whose `from` or `to` is the listed form of its customer's saved time now gets that time
(`RegisteringTheListingKeepsFractionsOfASecond`).

`BillingTest.KeepsTheBillsOfAClosedMonthInItsTimeZone` backdated a new customer into its closed month. That customer now begins at the month's end.

The original script passes with the fix.

**Cost:** Names that differ only in spacing, and new customers in closed periods, are refused. A change from now begins up to a second later.
