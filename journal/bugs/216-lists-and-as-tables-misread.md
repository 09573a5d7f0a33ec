# Bug 216: AS tables and address lists were silently misread

- **Found by** the query tester (a model).
- **How it showed:** `as_rank` or `neighbor_as` was taken for the AS number. `192.0.2.0,24` was one address after row 1,000, and `;198.51.100.9` was an entry.
- **Cause:** The first column with the word `as` won. The search for a column of block sizes counted rows without any number toward its sample. Only `; ` with a space started a comment.
- **Fix:** A documented column name takes precedence, and candidates that disagree are refused. Only rows with a number count toward the sample. A leading `;` starts a comment unless the table shows that its first cell can be empty, and a file that shows neither is refused.
- **Test:** New cases in `address_list_test.cc` and `as_table_test.cc`, which failed without the fix.
- **Cost:** A list without any number is split into rows twice. This was not timed.
