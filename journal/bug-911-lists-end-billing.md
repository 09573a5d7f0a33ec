# Lists that named a prefix ended its billing

Found by a tester (a model).

Sorting a list moved a row above the header, where the reader ignores it, so `--replace` ended that prefix. A `to` of `365d` was read
as an age, and ended an assignment a year ago. Both are now refused.

Tests: `RegistrationRulesTest.RefusesARowAboveTheHeader` and `RefusesADurationAsAnEnd`. Both failed on the former code.

A third case is unchanged: `--replace` ends the present holder at once if the prefix's only row begins in the future. The list omits that holder, and
keeping it would bill a customer that may have left. The manual now says so.
