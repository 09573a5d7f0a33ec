# Bug 1005: Address lists with a title that mentions an address were refused

Found by the reviewer of the billing fixes (a model). It was a regression of the fix for [bug 989](989-address-rows-before-first-entry.md), and was never released.

**Cause.** Titles and comments above the header were judged as rows, and any title with a word such as `IP` as a header. A table whose rows all start with `#N/A` had no
first entry. Without a header, `#N/A,HOST` below a row of two addresses was dropped as a comment.

**Fix.** Nothing above the header is a row, and a header's name has at most two words. A header or several addresses in a row make a table. An address with
punctuation, as in `1,HOST: bot`, now marks an invalid first entry too.

**Tests.** `AddressListTest.TitlesAndCommentsAboveTheHeaderMayMentionAnAddress`, and new cases of `AFailedFormulaStartsARowOnlyInATable` and
`RefusesAnInvalidEntryAboveTheFirstValidOne`. All three failed before the fix.

**Cost:** None.

A second reviewer (a model) showed that this fix took a row without an address, such as `a,unknown`, for the header, and then dropped a `#N/A` row above it.
`RowWithoutAnAddressDoesNotHideTheMarkedRowAboveIt` failed before that was corrected.
