# Bug 989: Address tables still lost rows silently

Found by the client tester (a model). `--prefix-file` skipped `#4711,HOST` in a table without a plain header, and a row such as `1,HOST (scanner)` above
the first valid entry, with status 0.

**Cause.** A marked line was compared with the header's field count, because the columns were not known yet. Any row above the first entry whose
address cell had a space counted as a title.

**Fix.** A first pass finds the first certain entry, and all marked lines are judged by its columns. A cell with an address among other words is refused if
it starts with the address, is in a later column, or is below the header.

**Tests.** `AddressListTest.RefusesAMarkedRowWhateverTheHeaderIs` and `RefusesAnInvalidEntryAboveTheFirstValidOne` failed before the fix.

**Cost:** A commented-out row needs a space after `#` in a table without a header too, if its addresses are not in the first column. A line such as
`deny HOST;` at the top of a plain list is still a title, because it has the form of `Export of HOST`.
Refusing both would refuse valid lists ([bug 1005](1005-address-list-titles-refused.md)). `OmitsNoRuleAboveAPlainList` shows it as an expected failure.
