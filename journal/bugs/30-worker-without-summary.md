# Bug 30: Testbed workers wrote no summary

**Found by:** a benchmark run on 21 hosts ([multiple-machines.md](../multiple-machines.md)). Worker 0 was stopped four minutes after its replay, and a worker on one core wrote none either.
Their logs were not kept, so the causes below come from reading and from small runs, and which one applied is not proven. No node of a deployment is affected.

**A slow check.** The summary is written last, and nothing is logged until then. Worker 0 first reads each epoch's list of paths twice, one epoch after another, and then its oracle visits every flow of every epoch, also with `--check-sample`.
That scenario has about 3.3 million paths, estimated from ten egress routers, and 230 million flows in each of six epochs. With full tables, a collector evaluates every path per request. `coverage_bench 20000 100` listed 25,360 such paths
in 0.6 s on an overloaded machine. At that rate, the twelve lists alone take a quarter of an hour. This most likely explains worker 0, and is no hang.

**A collector that stops during a request.** One site lost power in that phase. The timeout of one request equaled that of all attempts, so the testbed exited without trying another collector.
With four routers and a SIGSTOP of collector 0 after the replay, it exited with status 1 after 120 s and wrote no summary. Without the signal, the summary took 3 s.

**Fix** of the second cause: the testbed tries every collector before it gives up. There is no test, because one would wait for that timeout.

The worker on one core remains unexplained. Any error ends a run without a summary, including a stalled replay and a start time that passes during the startup, and only the log names it.

**Cost:** None.

**The slow check** was removed later by [dividing the oracle](../divided-oracle.md).
