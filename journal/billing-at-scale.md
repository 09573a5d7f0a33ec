# Bills for 200,000 customers, and by port

## Problem

With 200,000 customer rows, a registration once took 170 s on a busy machine and was stored three times. A collector grew
from 25 to 947 MiB in 115 epochs. Totals had an entry for every customer, and each background pass parsed a whole day of them
and rebuilt the prefix table.

## Choices

| Question | Options | Outcome |
|---|---|---|
| If totals omit idle customers, how does a reader tell idle from unknown? | Save the key list once per table | Rejected on paper: 1.6 MB for each change of any customer |
| | Save a digest and the number of registration rows, and rebuild the writer's table if the digest differs | Chosen. Only a backdated registration needs the rebuild. |
| How is a key kept current over time? | Hash the customer's ranges in sequence, as before | Needs a new table for each distinct date |
| | Add up *H*(end) − *H*(start) | Chosen. Adjacent ranges cancel, so a transfer costs only its nesting depth. |
| How is a retry stored once? | A request id | Would not help clients that use the API directly |
| | Drop rows that change nothing, and derive object ids from the content | Chosen. A daily upload of the full list then stores only its differences. |
| Which ports get totals? | All named ports | Rejected on paper: about 700 MB per day for 20,000 ports, for ever |
| | Registered ports, added up per customer | Chosen. Keys, recomputation and finality are those of prefixes. |

## Measurements

One run each, at the same time, on a 32-core VM with a load of 60 to 90 from other work. Release 0.3.0 was optimized, and
the new billing code was compiled with -O0, so only the sizes are comparable. A testbed of 4 routers had 5,000 flows per 1 s epoch, and
the customers had 365 distinct start dates.

| | 0.3.0 | Sparse totals |
|---|--:|--:|
| A collector's resident memory after 25, 50 and 75 epochs, MiB | 128, 549, 736 | 168, 175, 190 |
| Totals on disk after 75 epochs, MiB | 227 | 4.5 |
| Registrations on disk after a second upload with one new row (another run), MiB | 17.4 | 8.7 |
| First and second upload in that run, s | 0.9, 3.1 | 6.7, 6.5 |

The guess that the distinct dates caused the 170 s was wrong: only dates after the first saved totals are checked, and the delay
did not recur here. The changes were not measured one by one.

`bench/collector/billing/run --dates 365`, with 60,000 flows per epoch and the same build, gave 293, 352 and 411 MiB after 40, 80 and
120 epochs. That growth is about the size of the flow files, of which the store keeps up to 128 epochs mapped, but the run was too
short to show that it ends. Totals grew by 12.5, 39.4 and 12.4 MB. In the second step, the replicas probably computed the uploaded backlog at the same time.

## Concurrent registrations

The number of rows did not identify the writer's table. Two collectors can give registrations the same sequence number, and the
one that arrives later can sort first. The first *n* rows were then other rows, the rebuilt table failed its digest, and every idle
customer had a missing epoch once the flows were deleted.

| Option | Outcome |
|---|---|
| Totals list every registration | Rejected on paper: 3 KB per epoch after a year of daily uploads, and growing |
| The reader tries subsets until the digest fits | Rejected on paper: exponential in the number of concurrent registrations |
| Each registration names its predecessors, and totals name the newest ones | Chosen. It usually takes 8 bytes. |

Recomputation after a backdated registration also went newest first, so retention could delete the oldest flows before their turn.
It now does the last few epochs and then goes oldest first.

## Memory over 320 epochs

The background pass read the totals of all 15 days once per epoch, which kept their files mapped. It now compares a day's digest
with that of its cached headers. A large registration also returns its freed buffers to the kernel.
`bench/collector/billing/run --steps 8` then gave these figures in one run, built by clang with -O2, on four cores of a busy VM. The two changes
were not measured separately, and the run is too short to span several days.

| Epochs | 40 | 80 | 120 | 160 | 200 | 240 | 280 | 320 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Heap, MiB | 187 | 164 | 188 | 189 | 174 | 158 | 184 | 208 |
| With mapped files, MiB | 270 | 310 | 389 | 406 | 408 | 341 | 418 | 340 |
| Registration, s | 8.6 | 1.6 | 1.9 | 1.5 | 1.8 | 1.7 | 2.0 | 2.0 |

Only the first registration stores anything. It shared its cores with the generation of another benchmark's data.

## Rates

Dividing by the length of all of an interval's epochs fixed 120 s epochs, but would still show a deployment's first minute at a fifth of its rate
under a backdated registration. Only recorded epochs count, and the interval is marked as partial.

A month always has some epoch without a byte coverage, so a figure for all epochs would always be empty. Bills at first gave
`byte_coverage` for the measured epochs and counted the others. That was wrong: the field is a lower bound, and the
omitted epochs are those that lose bytes. It is now null for such a bill, and the former figure is `partial_byte_coverage`.
`measured_flow_coverage` omitted missing epochs in the same way, and now counts them as 0.

The first traffic matrix used every sampled flow. A cluster test then found a pair that no flow had. A packet that crosses an epoch
boundary on its way seems to leave at a core router, so only interior flows now decide the shares.
