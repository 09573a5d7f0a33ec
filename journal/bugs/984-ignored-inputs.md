# Bug 984: Three inputs were silently misread

Found by reading (a model). The first two were confirmed on running collectors, and the third by a unit test.

| Input | Effect and cause | Fix | Test |
|---|---|---|---|
| `billing register ""` | It listed the customers and exited with 0, because the path selected the action | The subcommand selects it | `test_empty_table_path_is_invalid_input` |
| `--prefix-list` or `--prefix-column` without a list | Every flow matched | The collector refuses it. The web page sends `prefix_list` only with a file. | `test_invalid_input_names_the_cause` |
| `#DISABLED!,9.9.9.9` in a plain list | It has the form of a spreadsheet's error value, and so was an entry | Such a line is a row only in a table | `AddressListTest.AFailedFormulaStartsARowOnlyInATable` |

The unit test failed before the fix, and the commands of the other two exited with 0. Ten other options were tried with an empty value, and
all were refused.

A first attempt required the address in the first entry's column, and so dropped such a row from a table with two address columns.

**Cost:** A request with `prefix_list` but no list now fails.
