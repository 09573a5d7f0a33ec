# Bug 501: a failed first write erased the export's file

- **Found by** the clients tester (a model).
- **How it showed:** An export that started on a full disk cut its 122,880-byte file to 0 bytes, and the state still listed those epochs as sent.
- **Cause:** After a failed write, the file was truncated to the descriptor's offset minus the written bytes. With `O_APPEND`, that offset is 0 until a write succeeds.
- **Fix:** `OutputFile` truncates only if the offset is the end of the file, and only by what that call wrote. The export and `query --follow` both use it.
- **Test:** `test_failed_write_removes_only_its_own_bytes` in `tests/cluster/test_following.py`, which fails with 0.5.0. `RLIMIT_FSIZE` makes the write fail, so it needs no mount.
- **Cost:** None.
