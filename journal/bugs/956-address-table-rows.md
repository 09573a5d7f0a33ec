# Bug 956: An address table lost rows, or a host became all of IPv4

- **Found by** the client tester (a model).
- **How it showed:** `--prefix-file` skipped rows that began with `#N/A`, `#4711` or `!urgent`, and read `HOST,0` under `ip,content_length` as `0.0.0.0/0`. Each had status 0.
- **Cause:** Comments were recognized by their first character alone, and any column with the word `length` or `len` was a prefix length.
- **Fix:** A failed formula starts a row, as in other tables. A row that may be a comment or an entry is refused. Only `length`, `len` and names such as `prefix_length` are prefix lengths whatever the host bits. Under another such name, an address with host bits is refused.
- **Test:** `AddressListTest.RowThatResemblesACommentIsReadOrRefused` and `OnlyTheLengthOfAPrefixExtendsAnAddress`. Both failed without the fix.
- **First attempt:** It ignored other length columns, which silently turned the blocks of `address_length` into hosts. It also took the comment `#NEW!` for a row, refused `// old,HOST`, and missed a first row under an unusual header. The tester of the router and billing fixes (a model) showed all four. `CommentsInATableKeepItsHeader` and further cases of both tests failed on that attempt.
- **Cost:** A commented-out row needs a space after `#` if the table's addresses are not in its first column.
