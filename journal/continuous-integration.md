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
