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
