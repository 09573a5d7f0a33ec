# Bug 1480: the revision after an interrupted `publish --interfaces` restores the former table

- **Found by** killing `publish` at each of its `rename` calls, with `strace`.
- **How it showed:** Shard 0 had agreed on the revision, and the routers had applied its table. The next `publish`, such as one for a token, gave them the former table without a message. A lost answer did the same.
- **Cause:** The directory stores an option's table only after the agreement. The next run recognized its own revision, and so took the directory's older table for an edit.
- **Fix:** `authority/base` also has the digests of the tables at the signing. One that is unchanged since then is replaced by the revision's.
- **Test:** `RestoreTest.TableStaysAfterALostAnswer` and `TableThatIsStoredAfterALostAnswerIsAnEdit`.
