# Bug 957: `register --replace` ended a customer whose name starts with `#`

Found by the clients tester (a model). A list with `#C-10234`, `#1 Hosting` and `#10234-A` was saved without quotes, and all three assignments ended with status 0.

**Cause.** The fix of [bug 939](939-tables-end-billing.md) refused only `#`, digits and a separator.

**Fix.** A comment that resembles a row is refused if a digit follows the `#`, or if its first cell is a registered customer. Refusing every
such comment was rejected, because `#acme,198.51.100.0/24` is the usual way to disable a row. So a new customer such as `#C-1` still needs quotes.

**Test.** `RegistrationRulesTest.RefusesACommentThatMayBeTheRowOfACustomer` failed before the fix. The tester's script passes with it.

**Cost:** A comment such as `#2nd site,198.51.100.0/24` needs a space after `#`. A table with disabled rows takes one more quorum read.
