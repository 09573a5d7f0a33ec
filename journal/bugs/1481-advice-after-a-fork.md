# Bug 1481: an offline revision on another branch gets no advice, or advice that cannot work

- **Found by** `publish --offline` beside an online publication, on real collectors.
- **How it showed:** `publish` said to copy `revision` from the node, and said the same after the copy. A node ignored a copied revision with its own or a lower number without a log line. An offline revision beside an agreed one that no node had received made every later `publish` fail with "does not descend".
- **Cause:** A revision has one ancestor per number, so no child descends from both branches.
- **Fix:** Both messages name `--override-nodes`, and the node logs the file that it ignores.
- **Test:** Two tests of offline revisions in `test_publishers.py`, and `PublicationTest.OfflineRevisionBesideAnAgreedOneThatNoNodeGotCanBeContinued`.
