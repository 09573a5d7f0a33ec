# Bug 712: a refusal for memory looked like a truncated stream

**Found.** The query tester (a model) ran `query --distinct` without an order under a small memory limit.

**Cause.** Unordered groups were computed after status 200 had been sent.

**Fix.** The server sends the status with the first bytes of the body. A streamed response to HTTP/1.0, which has no chunks (bug 918), is buffered and gets a `Content-Length`. Ending it by closing the connection was rejected, because a truncated result would look complete.

**Test.** `ErrorBeforeTheFirstStreamedByteKeepsItsStatusAndMessage` in `tests/common/api/server_test.cc`, and `check_stream_over_http_1_0` in `tests/cli/test_network_faults.py`.

**Cost and limits.** The headers of a search arrive with its first row. HTTP/1.0 results above 4 MiB are refused.

The first test fails if the status is sent before the body's first bytes.
