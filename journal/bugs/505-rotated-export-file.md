# Bug 505: the export wrote into a rotated, deleted file

- **Found by** the clients tester and the code reviewer (both models).
- **How it showed:** After a rotation, the archive and the new file held 1,801 of 4,204 flows.
- **Cause:** The file was opened once per session.
- **Fix:** Before each reservation and after each message, the export compares the path's inode and size with its own. After a rotation it opens the path again, and sends the templates first. A message that was written during the rotation may have missed the archive, so `doubtful-*.csv` lists its flows.
- **Test:** `ExporterTest.ARotationDuringAWriteMakesOnlyThatMessageDoubtful`.
- **Cost:** One `stat` per message to a file, which we did not time.

A new session after each rotation would have been simpler, but an export without a state directory would then repeat its period.
`copytruncate` discards whatever is written between its copy and its truncation, and the writer cannot learn how much that was.

The first fix closed the rotated file without a sync, so a power loss could have omitted flows that the log listed. The access tester (a model) saw that with strace.
