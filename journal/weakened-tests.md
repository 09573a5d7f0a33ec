# Review of the tests that were loosened up to 0.5.0

By a reviewer (a model) who did not write the changes. It read each change and the tests at `d8e4c7d`, and built and ran nothing.
The numbers are those of the list of known defects.

- **Restored:** the stricter test is back.
- **As strict:** the old test was wrong, and its replacement demands as much.
- **Weaker:** it still demands less than it could.

| Entry | Change | Verdict | Reason |
|--:|---|---|---|
| 49 | Three checkers of promise 1 exempted unreachable routers (`f2c62f7`, `1b00e66`) | Restored in `168ec63` | The oracle, the simulation and the history check have no such exemption. |
| 50 | The differential test's shaper runs at 8 bit/s (`c0814f8`) | **Weaker** | Its timer sends only under `scripts/test-debian-kernel`, which CI does not run. The test of `9c4cfb7` accepts a gap or four missing frames. See [bug 11](bugs/11-shaper-undercounts-port.md). |
| 50 | It waits 20 ms after a neighbor's delay | As strict | The old test assumed that no packet waits for the documented 100 ms. No assertion changed. |
| 51 | `final_rows` accepted a fenced router's batch (`52dcf46`) | Restored in `71816af` | `list_fenced_arrivals` is gone. |
| 52 | The storage checker exempted an object from a restored spool (`3439ac6`) | Restored in `0c0398c` | The exemption is gone. As before it, an object is not required once retention leaves it one copy, so [bug 17](bugs/17-size-limit-deletes-second-copy.md) has its own test. |
| 53 | The late-shard test's faults were reordered (`c323ace`) | As strict | The old order required a replica to store the batch after hearing of the shard, which was the defect. That case now requires that it stores nothing, and the reordered test keeps its assertions. [Bug 1](bugs/1-late-shard-counts-twice.md) has tests of the double count. |
| 54 | `test_revisions.py` gave up exact counters (`f80868b`, `4417d30`) | **Weaker** | Merge never promised equality, and a move at a boundary is checked exactly. But a flow that moves in mid-epoch has a lower bound only in its first epoch, its `unproven_bytes` are unchecked, and that bound omits merge's condition of disjointness. |
| 55 | An overlapping plan's total could be 0.02 too high | Restored in `168ec63` | The test allows no overlap, and 0.001. |
| 55 | An overloaded plan may be 0.03 below the offline minimum (`9da83a8`) | **Weaker** | An overloaded plan may leave hashes unassigned by design, so demanding all was wrong. But the old test also excluded a new gap at a change of leader, and nothing compares the share before and after it. |
| 56 | The history check retried reads before the oracle (`52dcf46`) | Restored in `0c0398c` | The `repair` step remains, but each query must succeed at its first attempt. CI does not run that scenario. |
| 57 | The oracle respects `routed_intervals_us` (`42150b0`) | As strict | The documents limited a listed path's claim to those intervals before the change. Only a flow whose packets on the path were all off route, by the ground truth, gets the unlisted bound. `RoutedIntervalTest` covers intervals that are too long, too short and absent. |
| 58 | The retention test has other sizes (`9738256`) | As strict | The old result depended on when indexes were built. No assertion changed, and the exact boundary is required, so a wrong margin fails the test. It does not cover an index file that retained epochs share. |
| 59 | The removed-filter test uses a fresh flow each time (`0b3845e`) | **Weaker** | The old test depended on timing. But only it required a gap when the departure is taken for an earlier discard. A long `path_delay_us` would keep that case. |
| 61 | The upgrade check clears two fields (`0e6f792`), and drops old collectors' pending answers | **Weaker** | Both also apply to an upgrade from 0.5.0, which has these fields. |
| 61 | It excused old collectors' bounds | Restored in `aecead1` | `remove_old_bounds` is gone. |
| 62 | The billing view could use several periods (`47ddb24`) | Restored in `95f70fd` | Every request after the first must name the one period in the URL. |
| 62 | TSan's deadlock detector is off in the simulation (`866df22`) | As strict | One thread runs all nodes, so it nests the mutexes of different nodes. The option applies to no other test. |
| 62 | `UdpAggregate` is omitted on Linux 6.1 (`03d64e4`) | As strict | The filter matches one test, whose input a TAP interface accepts only from 6.2 on. Only that script omits it. |
| 63 | Simulated loops are faster (`49c1a31`) | As strict | Three hops without a loop took 1.5 path delays, against a stated assumption. They now take the whole allowed delay. |
| 63 | The checker excuses an epoch that is dated before an expired one (`0495f57`) | **Weaker** | `has_expired_successor` still excuses [bug 15](bugs/15-records-before-expired-epoch.md), although that has a fix. |
| 63 | Six regression seeds were deleted (`78c0a26`) | **Weaker** | They no longer replayed their schedules. Of their three bugs, the gap of one hash has a directed test. None was found for a restart with the clock set back, or for a rotation during a rollout. |
| 64 | The allowance for understatement was redefined | As strict | [The old one cannot be met](testbed-oracle.md#how-much-reports-understate). The new one comes from the oracle's count of flows that only down routers recorded, not from the report. |
| 64 | The ring test sends 40 packets instead of 60 (`bb15a1b`) | As strict | With a clock record each, 60 IPv6 packets overflow its 4 KiB. The ring still wraps three times, and every packet is compared. |
| 64 | Live routers start after the first version (`7ad1798`) | As strict | The test needs a plan that divides the flows, and raced with the election for it. No assertion changed. |
| 64 | The planner's random test has 20 seeds instead of 40 (`b049b7b`) | **Weaker** | It still has 20. |

After this review, the planner's test got its 40 seeds back (64), the upgrade check stopped clearing the two fields (61), and
`ReportsARemovedFilterAfterADiscardOfTheSameFlow` was added (59).

Later changes, by a developer (a model):

| Entry | Change | Result |
|--:|---|---|
| 50 | `ReportsWhatAShapersTimerSends` runs the seeds at 1 Mbit/s. A low port count, which is bug 11, skips it after all other checks. | 47 of 50 runs passed and 3 were skipped. |
| 54 | A moved flow's bytes and `unproven_bytes` must add up to its records, and an epoch with one owner has no unproven byte. | Passes on an idle machine. On an overloaded one, `status` failed earlier in the test. |
| 55 | The assigned share must not fall at a change of leader. | Passes. |
| 61 | The upgrade check keeps old collectors' pending answers. | Passes with 0.5.0. |
| 63 | The checker excuses no hidden epoch with a saved object. | The 20 `storage` seeds pass. Three of 360 further `clock-steps` seeds fail; see [history-check.md](history-check.md#after-050). |
| 63 | `RestartWithAClockThatIsKnownToBeBehindExportsNoEpochTwice` and `RotationWaitsForTheEndOfARolloutAndMovesNoRange` replace the deleted seeds. | Both pass, and fail without their fixes. |
