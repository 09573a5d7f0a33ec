# Three kinds of table ended the wrong customer's billing

Found by the answers tester (a model). The tests are in `RegistrationRulesTest`, and each failed on the former code.

| Table | Cause | Fix | Test |
|---|---|---|---|
| Ports with a `subnet` column were read as prefixes | A prefix header took precedence | A header that fits both is refused | `RefusesATableWithPrefixesAndPorts` |
| A withdrawal that named a former customer ended the present one | The `customer` column was not read | Only the named customer's periods end | `WithdrawsOnlyFromTheNamedCustomer` |
| `#N/A` was a comment in the first column and a name elsewhere | The reader knew no error values | Every table refuses them in a column that is read | `RefusesTheErrorValuesOfASpreadsheet` |

Cost: a prefix table that also has `router` and `port` columns was accepted with a warning, and now needs one of them renamed.

The original script passes with the fix.
