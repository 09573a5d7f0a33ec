# Bug 998: replacing `api.token` with two shards ended the export

**Found by:** the operator tester (a model). Release 0.5.0 has it too.

**Symptom:** While the collectors restarted one at a time, a client with a valid named token got status 400. The export exited with 2, which systemd does not restart.

**Cause:** A collector passed another shard's refusal of its own token on as the client's error.

**Fix:** That refusal is status 503, so clients ask another collector or retry.

**Test:** `tests/cluster/test_api_token.py`, which failed before the fix.

**Cost:** None.
