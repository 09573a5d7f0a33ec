# Bug 214: an empty address list matched the other shard

- **Found by** the query tester (a model).
- **How it showed:** A POST with no body and `top=3` returned the three largest sources of the other shard.
- **Cause:** An empty body stands for an empty list. Once a bucket set was appended for the second scan, the other shard saw no list at all.
- **Fix:** `append_body_part` turns the empty list into one line feed. The command line no longer needs its own copy of that rule.
- **Test:** `AddressSearchTest.EmptyListMatchesNothingOnAnyShard`, which failed without the fix.
- **Cost:** None.
