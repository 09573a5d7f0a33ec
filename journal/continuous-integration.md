# Keeping CI short and reliable

## Problem

`.ci/run` ran the tests, the linters and the sanitizers in sequence. From the times of its parts we estimated 65 minutes on two
cores, and one run failed in a test that had passed many times.

## Time

The cluster tests take 15 minutes, but mostly wait for epochs to end. The sanitizer build and the linters now run beside them under
`SCHED_IDLE`, so a node that wakes takes the core at once. The cluster tests took 924 s that way, against 975 s alone on another machine.
The sanitized tests run afterwards, because some have timeouts that an idle-priority process could miss.

These are CPU seconds to compile the merge module under ASan and UBSan on a busy machine, in one or two runs each.

| Compiler | The module | Its tests |
|---|--:|--:|
| g++ `-Og`, as before | 25 | 15 to 18 |
| g++ `-O0` | | 15 |
| clang `-O1` | 25 to 29 | 23 |
| clang `-O1` without the null, vptr, function and object-size checks | 23 | |
| clang `-O0` | | 8.6 |

We chose clang, with `-O1` for modules and `-O0` for tests. The fuzzers need it anyway, so one script now builds both. Dropping checks gained too
little. The price is slower reference implementations: the coverage tests take 31 CPU seconds instead of about 21. All sanitized tests take 806.

## Tests that fail by chance

We ran the whole pytest suite repeatedly, each copy in its own namespaces and on two cores of a busy VM.

| Finding | Cause | Fix |
|---|---|---|
| A core router among the ingress shares | A defect of the product; see [ingress-shares.md](ingress-shares.md) | The estimate counts only proven ends. |
| Four copies filled the disk. | Each etcd member preallocates 128 MB, and pytest keeps every directory. | Tests delete etcd's data. |
| The testbed aborted on that full disk. | The destructor of `fmt::ostream` throws. | The dump uses `fmt::buffered_file`. |
| A browser test read "Loading…" after it had waited for that text to disappear. | WebDriver can apparently return before the page's modules have run. After we had fixed only that wait, another test found the sign-in form still hidden. | Opening a page waits for its scripts. Ten runs of the browser tests then passed. |
| Seven live tests found all records at the ingress. | etcd's first election took 3 s, so the first plan followed the idle routers' reports instead of the demands. | Routers start after the first version. |

## A test that depended on the planner's time limit

`test_states_what_the_worst_path_costs_and_what_overlap_recovers` failed once, beside a build. Its limit of 2 s of wall time ended the solve with overlap early. The solves
converge in about 4 s, so the limit is now 60 s. The assertions are unchanged.

## Using 32 cores

A clean `.ci/run` of release 0.6.0 took 26 minutes on 32 cores. Its 491 pytest cases ran in two processes and mostly waited.

| Change | Before | After | Condition |
|---|--:|--:|---|
| pytest-xdist, each worker in a network namespace | About 2,000 s, summed over the modules | 132 s | 24 workers, beside other builds |
| One process per module, tried first | | 312 s | `test_scenarios` alone took that long. xdist divides a module unless its tests share a fixture. |
| protoc in targets of its own | 130 s | 82 to 93 s | A clean build. Each module's protoc step had waited for the libraries below it, so the build ran as a chain. |
| ccache, with relative paths | 130 s | 13 s | A second checkout |
| Each simulation test is a process, and divides its seeds among threads | 79 s | 11 s | The longest one; under the sanitizers it had taken 388 s. |
| Four shards per unit test program | 157 s | 83 s | All of CTest, on a loaded machine |

A clean `.ci/run` with an empty compiler cache now takes 611 s on 32 idle cores, with 558 pytest cases. The sanitized tests are its longest part, at 217 s.

The fixture `cluster` is now per module, so that a test's result does not depend on which modules its worker ran before. The suite passed at a load average of 300.

Load exposed two tests that assumed an order which the product does not promise:

| Test | Cause | Fix |
|---|---|---|
| `CancellingARequestCancelsItsHandler` hung. | A client races its collectors, and gives the first a head start of 20 ms. The second won, so the awaited handler never ran. | Both servers have the handler. A test of aborted streams had the same assumption. |
| `test_shard_addition` compared unequal answers. | Unordered groups came in another order, which moves a JSON comma to another line. | It compares the rows without that comma. |

`LivePorts.FramesThatXdpTakesAreAGap` failed once the four shards of its program competed for the kernel's netlink lock. It needs two samples of the interface counters that are 50 ms
apart, and counted its wait from before the first, slow one. It now waits from that sample's end. With 24 copies on four cores, 117 of 192 runs failed before, and none after.
