# Bug 975: equal size limits refused a read at the start of an epoch

**Found by:** the history check, in the scenario `retention` with `--retention-bytes=1`.

**Symptom:** After all faults had ended, one request for `/v1/versions` got status 503, 5 ms before an epoch began.

**Cause:** One epoch was more than the 1% by which the vote for an expiry precedes the deletion. The replica whose clock was ahead
voted and deleted in one run, and refused that epoch until a peer's vote arrived.

**Fix:** A replica deletes an unexpired epoch two retention runs after its vote at the earliest, or as soon as the epoch expires. A failed write, and
what exceeds the limit when the process starts, do not wait.

**Test:** `ExpiryTest.EqualSizeLimitsRefuseNoReadWhileOneClockIsAhead`, which failed before the fix with the same message.

**Cost:** A replica whose limit is below both peers' and holds fewer than 100 epochs deletes half an epoch later.

**Failed attempt:** Waiting at the start too. Seven tests then failed, which expect a lowered limit to apply at once.
