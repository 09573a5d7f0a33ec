# Bug 104: A key rotation lost the flows in transit

**Found by:** the history tester (a model). After `rotate-key`, 33 of 5,000 flows had no record, at coverage 1.

**Cause:** All routers changed the key at the epoch boundary. A packet that passed some routers before it and the
others after it could have no owner.

**Open.** One attempt (aa154d0) was reverted.

**The attempt:** In the last guard interval, a router also recorded what it owned under the next key. The original script
then missed no flow. The two keys give a flow two owners, so those records got their version plus 1,000,000,000.

**Why it failed:** No controller published that number. The testbed's oracle and the history checker both reported records of
a version that the API does not list, and `test_drain_key_rotation_and_failover_miss_no_flow` failed. The attempt had
also changed two checkers of promise 1, and the storage tester (a model) found that they then allowed a second owner under
one published version at any time. We did not exempt the number in a third check.

**Next:** Let the controller publish the next key as a version of its own, with a cutover at the epoch boundary. The
sampler's part of aa154d0 can then tag its records with that number. Stating a gap instead would lose the flows.

**Test:** `tests/known_bugs/history/key_rotation_loses_flows.py`, an expected failure.
