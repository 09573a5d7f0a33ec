# Hunts and alerts in `flowstitch watch`

## Problem

A team with 50 block lists ran 50 followed queries. Each scanned every epoch, none named the entry that matched, a changed list needed a restart, and one search
that matched a million flows ended its process.

## Where hunts are evaluated

| Option | Result |
|---|---|
| One `/v1/flows` request per hunt | 50 scans, and 50 parsed lists, per epoch. Not built. |
| One stream of the rows of all lists, evaluated in `watch` | A hunt without a list, or a list with a /8, would send most of an epoch to one client. It would also need a second copy of the filters and groups. Not built. |
| `POST /v1/hunts` on the collectors | Chosen. |

The scan selects the rows that are in the union of all lists or pass the filter of a hunt without one. Each hunt then sees them as a `RowList`, so it uses the query's own filters, group tables and shard frames.

- **Lists travel with each request.** Sorted and delta-coded, an IPv4 entry takes about 4 bytes. A cache on the collectors would save that, but needs a protocol for misses on every shard and replica.
- **The collectors return an address, not an entry.** `watch` finds the entry, so its text never leaves that host.
- **A group is not split by entry.** That would break "servers with at least 20 distinct listed clients". A group names the entry of its lowest listed address.
- **The first scan waits for no aggregation slot,** or two long queries of analysts would hold up all hunts. A hunt whose table overflows is scanned again by itself, in up to 256 partitions.

`bench/client/watch/run`: 12 million flows, 50 lists of 20,000 entries, half of them grouped, on a machine with a load of 25 to 40. The hits equal those of 50 queries in number.

| Hunts | Hits per epoch | From the epoch's first answer until all hits are saved | CPU seconds in `watch` |
|---|--:|--:|--:|
| 50 lists | 25,000 | 2.0 to 2.2 s | 1.0 to 1.2 |
| The same and one for scanners | 21,000 | 2.4 to 2.8 s | 1.0 to 1.2 |

Up to 0.8 s of that is the two polls that must show the same revision. The CPU time in `watch` is probably the JSON of so many hits; it was not profiled.

## Delivery

Each receiver has its own directory of batches and its own thread, so a dead webhook or an unread pipe delays no other. Hits are saved there before the epoch's log names them.
Threshold alerts overtake hits, and stay in memory if the disk is full. A refused batch is halved until the refused alerts are alone; retrying it for good would block that receiver.

The project's HTTP client speaks only TLS with the deployment's authority, so receivers use cpp-httplib. It loads zlib and Brotli too. A command starts in 13 CPU ms against 11 in 0.6.0, of which this is an unmeasured part.

## Thresholds

A rule compares the rates of one second, which slides every 0.25 s. A window of 0.25 s would fire on a burst of a quarter of the rate, and gains time only for an attack below four times the threshold.
An address that is absent from the view proves nothing while its ingress routers are silent, so that time does not count toward a resolution.

## Faults that testing found

| Fault | Fix, and what was rejected |
|---|---|
| One request had the lowest minimum of all rules, and no prefixes beyond 100. With 200 busy servers under a rule of 1 million packets/s, an attack of 2,000 under a rule of 1,500 got no exact counter and no alert. | `POST /v1/top` has minimums per prefix. One request per rule would cost 70 CPU ms each at 2,000 routers. |
| `watch` stayed with a collector that lacked up to half of the routers. | It changes once per router that has been missing for a second. It alternates between two collectors, because a rolling restart of the routers would otherwise subscribe all of them. |
| While most routers were missing, as early in an upgrade, no alert resolved. | The reporting routers are compared with those during the attack. |
| With collector 0 on 0.6.0, `top` failed and `watch` never started. | Clients pass over a collector that lacks the route. Thresholds do not wait for the check of the hunts. |
| On a state disk of 600 KB, 1,000 of 5,429 hits were sent, 12,500 times in all within 16 s. | The failed write is retried, not the search. Staging an epoch's batches would need room for all of them. |
| Late records repeated the hits of a look-back, and a wider entry those of the entries within it. A longer `look_back` searched nothing. | Look-backs use the open epochs' logs, and search only new addresses. A longer period counts as a changed hunt. |
| A list that a failed download had emptied replaced the former one. | 0 bytes is an error while there is a former list. |
| Deleting a backlog ended the process with status 2, which the unit does not restart. | The batch is skipped. |
| An endless response took 540 MB in a second, and a slow one blocked the receiver's queue and the stop. | The body is read for at most 4 KiB and 1 s. |
| 50 lists of 300,000 entries took 1,412 MB on a collector. | A request has at most 1.2 million ranges: 645 MB with a look-back beside it. `watch` itself needs 1.7 GB and 45 CPU seconds to load them. |

Afterwards, two shards got late records, 24 list changes and three losses of a quorum, with a webhook that failed a third of its requests. All 40,282 hits arrived once.
With SIGKILL after most steps, so did all 26,517. With clocks up to 0.9 s off and collectors that were cut off or paused 0.2 s before, floods of 1.6 times the threshold fired after 1.1 to 1.7 s.

Of 17 mutations, the tests now detect all. One, an overflow on another shard alone, survived until it got its own test.
