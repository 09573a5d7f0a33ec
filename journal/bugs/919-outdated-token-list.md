# Bug 919: clients did not fail over from a collector that lacked their token

**Found.** The answers tester (a model) gave a new token to two collectors while the third was cut off from them.

**Cause.** The first status 401 ended the request with status 2.

**Fix.** The client tries the other collectors. It reports a wrong token once most refuse it, or half do and no other answers.

**Test.** `FailsOverPastACollectorThatLacksTheToken` in `tests/common/api/server_test.cc`. It failed when the first refusal ended the request.

**Cost:** A wrong token gives status 1 instead of 2 while most collectors are down; the message still names it.
