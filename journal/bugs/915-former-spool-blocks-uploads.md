# Bug 915: A retired router's spool blocked its successor's uploads

**Found by:** a tester of the operator's procedures (a model). The new router on the same host saved nothing.

**Cause:** Collectors discard another router's objects without a reply, so those occupied the upload window.

**Fix:** A router leaves such files on the disk, with a warning, and does not send them.

**Test:** `SpoolTest.ObjectsOfAnotherRouterStayOnTheDiskAndAreNotSent`.

With the fix reverted, the test fails.

**Cost:** Such files use disk space until they are removed.
