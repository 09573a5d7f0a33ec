# Bug 1003: A termination list with unusual dates ended billing at once

Found by the client tester (a model). `billing withdraw` ignored future dates such as `11-Mar-27` or `20270311` in an unknown column, with status 0.

**Cause.** Only dates with a four-digit year and separators were recognized, and empty `from` and `to` columns turned the check off.

**Fix.** `11-Mar-27` is a date in every table. A withdrawal without a value in `from` is also refused for a cell that could be an identifier as well:
`20270311`, a month, or a number under a name such as `terminated_on`.

**Test.** `RegistrationRulesTest.RefusesAnUndatedWithdrawalWithDatesInAnUnknownColumn` failed before the fix.

**Cost:** Such a withdrawal needs a `from` of `now`, if the column has another meaning.
