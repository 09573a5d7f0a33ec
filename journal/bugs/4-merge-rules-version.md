# Bug 4: Totals of 0.4.0 counted as current under other merge rules

A known issue of release 0.5.0, whose merge rules changed without their version.

**Fix.** The version is now 2. Totals of 0.4.0 and 0.5.0 cannot be told apart, so both are recomputed while their flows are retained.

**Test.** `TotalsTest.RecomputesTotalsOfTheMergeRulesThatReleasesUpTo050State`.

**Cost.** After the upgrade, every retained epoch is merged and indexed again and gets a new revision. Bills use the former totals
[meanwhile](926-upgrade-blocks-bills.md), and closing waits.
