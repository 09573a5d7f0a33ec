# What a full table gives up

## Problem

A surge can offer a router far more flows than its budget before a new version arrives. The table must
drop some, and the coverage report must still state a true figure for each path.

## Options

`bench/router/shedding/run` gives one router (budget 20,000) a steady path at 70% of the budget and a second
path that surges in the last third of the epoch. All policies are in commit 1cc16f7. Percent lost:

| Load | Policy | Flows | Bytes | Steady path | Surge path | Reported |
|---|---|--:|--:|--:|--:|--:|
| 1.5x | By hash | 4.8 | 4.2 | 4.6 | 5.1 | 4.5 |
| | Refuse late arrivals | 4.8 | 2.8 | 3.0 | 8.3 | none valid |
| | 2% reserve, evicted records only | 4.8 | 2.4 | 4.6 | 5.1 | 4.6 |
| | 2% reserve, with sampling | 4.8 | 2.4 | 4.6 | 5.0 | 4.7 |
| 3x | By hash | 52.4 | 53.4 | 52.2 | 52.5 | 52.6 |
| | Refuse late arrivals | 52.4 | 44.1 | 21.0 | 68.1 | none valid |
| | 2% reserve, evicted records only | 52.4 | 33.0 | 51.9 | 52.6 | 53.5 |
| | 2% reserve, with sampling | 52.4 | 31.7 | 52.3 | 52.4 | 53.5 |
| | 10% reserve, with sampling | 52.4 | 26.8 | 53.5 | 51.8 | 57.3 |
| 40x | By hash | 96.4 | 97.0 | 96.4 | 96.4 | 96.4 |
| | Refuse late arrivals | 96.4 | 85.0 | 27.8 | 98.2 | none valid |
| | 2% reserve, evicted records only | 96.4 | 86.8 | 96.0 | 96.4 | 96.5 |
| | 2% reserve, with sampling | 96.4 | 78.6 | 96.3 | 96.4 | 96.5 |
| | 10% reserve, with sampling | 96.4 | 67.4 | 96.2 | 96.4 | 96.8 |

- **Every policy loses the same number of flows**, because each ends with a full table. I had expected
  the reserve to cost flows; it only costs claimed coverage.
- **Refusing late arrivals** keeps more bytes, since large flows tend to be there early. But the router's
  average of 52% is 21% on one path and 68% on the other, and a router does not know paths. The only safe
  claim would be 0. It was removed in the next commit.
- **A reserve** keeps a large record when its priority is shed. That misses large flows that start after
  the threshold has passed them, so a refused packet also gets a slot once per so many refused bytes, in
  the manner of sample-and-hold. Sampling gains 1 point of bytes at 3x and 8 at 40x.

## Decision

Shedding by hash was the default up to release 0.3.0, because its records are a uniform sample and its report is
tight. Bills suffer from it, so the target became to lose at most half as large a share of bytes as of flows, at up to
twice the budget. The 10% reserve above misses that narrowly, with 26.8% against 52.4%. It admitted flows of four times
the mean size. With the mean size as the limit, the percentages of lost bytes and of reported loss are:

| Offered load | Flows lost | No reserve | 2% | 5% | 10% | 20% |
|---|--:|--:|--:|--:|--:|--:|
| 1.05 budgets | 4.8 | 4.2, 4.5 | 1.3, 5.6 | 1.3, 5.6 | 1.3, 5.6 | 1.3, 5.6 |
| 1.5 budgets | 33.3 | 31.0, 33.4 | 17.5, 34.7 | 14.2, 36.7 | 11.1, 39.9 | 10.0, 44.2 |
| 2 budgets | 50.0 | 53.7, 50.4 | 29.9, 51.4 | 25.3, 52.9 | 22.0, 55.5 | 17.9, 60.5 |

The default is now 10%, the least of these that meets the target. Sampling at most once per 8 KiB bounds the work in
a flood, and raised the loss at twice the budget from 21.8% to 22.0%.

The threshold falls one record at a time, so the table stays exactly full. Only the top sixteenth of the
priorities is kept in a heap, which is refilled by a scan of the table.

Refused flows and flows per context come from HyperLogLog registers with the martingale estimator. It
credits each register change to the context that caused it, so all contexts share 256 KiB, and a load
report needs no scan of registers. The sketch was first keyed by flow and context. ECMP rehashing after a
link event then looked like a surge to the controller, so it is now keyed by the flow alone.
