# Bug 704: a paused collector held its client for 600 s

**Found.** The query and clients testers (models) stopped a collector in the middle of a large result.

**Cause.** The client stopped probing at the first byte of a response that it cannot resume.

**Fix.** It goes on probing, and ends the request after two failed probes if it has also waited 5 s for data. A client whose own output is blocked, or that still receives data, continues.

**Test.** `check_pause_during_a_response` in `tests/cli/test_network_faults.py`.

**Cost and limits.** A query now fails if its collector pauses for about 6 s; before, it survived 600 s.
