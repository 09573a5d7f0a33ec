# Bug 918: four small wrong answers of queries

- **Found by** the query tester (a model).
- **How it showed:** A registry's block of 32 addresses was read as /32. Of two AS ranges that overlap in part, the larger could decide. A future `epoch` got status 200, and HTTP/1.0 got chunks.
- **Cause:** Block sizes were interpreted row by row, the AS table assumed nested ranges, and only `from` was compared with the clock.
- **Fix:** A column holds either counts or prefix lengths. A heap selects the smallest open range. An epoch that has not begun is refused, unless the replica holds records of it or of a later one, which shows that its own clock is slow. The journal file of bug 704 or 705 covers HTTP/1.0.
- **Test:** `ReadsSmallBlocksOfADelegationFileAsAddressCounts`, `TheSmallestOfPartlyOverlappingRangesDecides` and a case of `RefusesInvalidParameters`, which failed without the fix.
- **Cost:** An `epoch` that has not begun is refused.
