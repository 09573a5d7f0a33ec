# Bug 23: A report took 40 s under overload (not reproduced)

A model saw it once, at commit d0b3544 ([history-check.md](../history-check.md)), while other work saturated the machine.

**Likely cause.** The testbed. Its replay lagged by 39 s, and a replayed router closes an epoch only after its last packet. That leaves
about 1 s for the report. The other report of 40 s, on a grid without manifests, was fixed by the second limit on [path classes](../path-classes.md).

**Attempt.** Both measurements are single runs of commit 63505d0, optimized, on two cores with a load average near 35:

| Run | Result |
|---|---|
| `rings-usual` with 60 routers, and a replay lag of at most 0.33 s | Complete reports after 4.9 and 8.7 s |
| `coverage_bench 1000`: 400 routers, seven routing states, 408,640 paths | 11 s per report, with 3.5 s of CPU time |

So a report's delay grows as its share of the CPU falls, and a collector with less than about a tenth of a core would miss the deadline at
that size. The case of 1,000 full tables, which took up to 17 s, was not repeated, and has never been timed during a site's failure.

**Fix.** None.

**Cost:** None.
