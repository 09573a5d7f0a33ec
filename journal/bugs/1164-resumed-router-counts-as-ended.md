# A router that resumes while cut off counts as ended

Open. `ControllerTest.ResumedProcessKeepsTheRangesThatGainNoOwner` is expected to fail.

A fence moves all ranges of a process that has [ended](../partial-fences.md#an-ended-process-holds-no-range). If its successor resumes without reaching a server, its records of the fenced
epochs are refused, also on paths that gained no owner. Release 0.6.0 started no fence there, and saved them. A router whose ranges all gain an owner loses nothing.

| Event | Records lost |
|---|---|
| A crash, and a partition that begins before the successor's first report, about 1.5 s later under systemd, and lasts until the fence | Yes |
| A transparent proxy that keeps the router's address and port sends a FIN, and the partition lasts | Yes |
| An orderly restart or a reboot, then a partition | No: the successor records nothing without a confirmed version |
| A crash or a reboot during a partition | No: the FIN does not arrive |
| A successor that starts two or more epochs later | No: it needs a confirmed version |

Accepting the records would break promise 5 on the paths that did gain an owner, because a record names its context and not its path. Counting only an orderly exit as the end would close the case,
but a site of killed processes would again miss 9.5% of the flows instead of 0.9%.

## No rule on today's evidence closes it

To the servers, a dead process and a resumed one behind a partition look the same: a FIN, then silence. A plan that regains a dead site's flows must give a hash of a context to a neighbor on some of
its paths, while others have no owner. A record of that hash is then either refused, and may be lost, or accepted, and may be a duplicate.

| Rule | Result |
|---|---|
| Refuse only the ranges that gained an owner on every path, and accept the rest | It loses nothing and keeps the gain, but the neighbors export the router's share beside it. That breaks promise 5, which the testbed checks. |
| An unconfirmed successor stops recording after two epochs | The same flows are missing, also where no fence starts. |
| Require proof that the host was reachable after the last epoch in which a successor may resume | It closes the first row of the first table. Not built. |

For the third, the controller would keep its half of the closed connection and write to it after that epoch. A reset shows that the host's kernel answers, so a successor would have connected.
The proof fails safely where a firewall has forgotten the connection, and arrives too late for `--fence-after-epochs 1`. Its test needs a partition in the kernel, because the testbed's own is inside the process.
