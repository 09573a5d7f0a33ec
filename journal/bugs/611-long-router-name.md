# Bug 611: a long non-ASCII router name made the directory unusable

**Found.** The operations tester (a model) added a router with 45 Cyrillic letters. `init --update` failed with "File name too long" after it had saved `deployment.toml`.

**Cause.** Escaping triples each such byte, and a file name has at most 255.

**Fix.** A longer directory name is cut to 200 bytes and ends with `~` and the router's id. Leaving UTF-8 unescaped was rejected: it would move existing directories, and spaces triple too.

**Test.** `test_longest_non_ascii_router_names_get_distinct_directories` in `tests/cli/test_directory_edits.py`. It fails with release 0.5.0.

**Cost and limits.** None.
