# Bug 110: A failed read deleted the spool

**Found by:** the durability tester, and for the router's half of bug 706 the storage tester (models). While `open`
failed with ENFILE, a router gave up four intact epochs. With EIO at its start, it exited.

**Cause:** `Spool::read_content` reported every error as corruption, and the constructor handled none.

**Fix:** Only a checksum mismatch or a deleted or truncated file loses an object. A failed read is repeated after the
next probe. A file that is wholly or partly unreadable at the start stays, and is loaded once it is readable.

**Test:** `SpoolTest.FailedReadIsRetried` and `SpoolTest.UnreadableFileBlocksNoStartAndIsLoadedLater`, which failed
before the fix.

**Cost and limits:** A file that is unreadable at the start does not count toward `--spool-mib`, and stays until it is
readable or an operator removes it. No test covers a partly readable file.
