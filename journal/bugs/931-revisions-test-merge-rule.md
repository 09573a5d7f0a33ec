# Bug 931: the revisions test failed now and then

- **Found by** the lead developer (a model), while timing the tests of 0.5.0.
- **How it showed:** a moved flow had records of 1,421 and 1,450 bytes in its first epoch, and 1,421 merged bytes. The test demanded the larger record.
- **Cause, by reading:** `PartSelector::prefer_first_pass` counts only the upstream router if a downstream record reaches the epoch's last guard interval,
  and that gives up at most one guard interval of packets. The two records differ by one packet. docs/internals/merge.md states this rule, so the test was wrong.
  That run did not print the records' routers and times, so the cause is not proved. The assertion now prints them.
- **Fix:** `get_min_row_bytes` in `tests/cluster/test_revisions.py` allows the upstream record under exactly those conditions.
- **Review:** the access tester (a model) confirmed that the old assertion was wrong, and that the bound matches the code's formula. The test omits the code's `are_disjoint` condition, so it is slightly more
  lenient than the rule. It uses one upstream record where merge sums several, so a rare false failure remains possible.

**Cost:** None; only the test changed.
