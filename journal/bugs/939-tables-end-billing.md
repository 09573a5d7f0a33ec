# Bug 939: Six customer files ended a customer's billing at once

Found by the network tester (a model). Each had status 0.

| File | Cause | Fix |
|---|---|---|
| A withdrawal with an `End date` | It was the end of the withdrawal | `to` without `from` is refused |
| Formula errors such as `#VERW!`, `#¡REF!` and `Err:502` | Only 15 spellings were known | They are recognized by their form |
| A customer number such as `#10234` | The row was a comment | Such a row is refused as ambiguous |
| A `to` of 0 | It was an end in 1970 | It is refused |
| A netmask in a column `Subnet` | Masks were recognized only by the column's name | Their values count too |

**Test.** `RegistrationRulesTest.RefusesTablesThatWouldEndAnAssignmentByAccident`.

**Cost.** A withdrawal from now until a date needs `from` set to `now`. A commented-out row of a numeric customer needs a space after `#`.
