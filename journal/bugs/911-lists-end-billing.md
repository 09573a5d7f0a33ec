# Lists that named a prefix ended its billing

Found by a tester (a model).

Sorting a list moved a row above the header, where the reader ignores it, so `--replace` ended that prefix. A `to` of `365d` was read
as an age, and ended an assignment a year ago. Both are now refused.

Tests: `RegistrationRulesTest.RefusesARowAboveTheHeader` and `RefusesADurationAsAnEnd`. Both failed on the former code.

In a third case, `--replace` ended the present holder at once if the prefix's only row began in the future. That was first only documented, because
the holder may have left. But the file does not omit that prefix, so the holder now stays until its first row
(`ReplaceKeepsTheHolderOfAListedPrefixUntilItsFirstRow`). `billing withdraw` ends it earlier.

**Cost:** A file with a row above its header, or with an unsigned duration in `to`, is refused.
