# Bug 904: the table of a refused `publish` was installed by the next one

**Found.** A tester (a model) ran `publish --interfaces` with another, invalid option. The next plain `publish` installed that table, and a port bill fell to 0.

**Cause.** The table was stored in `authority/` before the remaining checks.

**Fix.** New tables go into the revision directly, and are stored once a collector has accepted it.

**Test.** `test_refused_publish_stores_no_table` in `tests/cli/test_directory_edits.py`.

**Cost and limits.** If the collector's answer is lost, the command fails and must be repeated with the same options.
