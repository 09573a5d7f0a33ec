# Bug 958: a resumed follower repeated its header and continued a torn row

- **Found by** the clients tester (a model), after a reviewer's lead.
- **How it showed:** Each run with `>> matches.csv` appended another header. After a power loss within a write, the next run's first row continued the partial line.
- **Cause:** A run ignored what its output file already held.
- **Fix:** A run that resumes a state omits the header if its output is a file with content. It removes a partial last line if an epoch is unfinished, whose rows it prints again, and otherwise only ends that line.
- **Test:** `test_resumed_query_removes_a_torn_row_and_repeats_no_header`. It constructs the files of a power loss. It failed on the program without the fix.

**Cost:** none.
