# An oracle for a billion flows

## Problem

The oracle must compare every merged row with the truth. A 400-router run has 74 million rows, and
five epochs at the design target have 750 million. A table of true flows at 72 bytes each would
need 54 GB, on a machine that also runs the cluster.

## Options

| Option | Memory | Why not |
|---|---|---|
| Log the truth while replaying, and sort it on disk | small | More disk traffic than the collectors have, during the timed part |
| Check a sample of flows | small | "No counter is ever too high" is about the rare flow |
| Make each flow a function of an id, and the key invertible | 3 bits per flow, 8 bytes per record | Chosen |

Only the last was built. The client's address and port hold a permutation of the id, so a row leads
back to its id, and the id to its packets, times and paths. A key that does not reproduce itself was
never sent. Three more devices keep the state small:

- Only differences from the truth are kept across epochs. A skewed clock moves packets between
  epochs, so a surplus in one is legal if a deficit in another pays for it.
- That merged counters equal the sum of their records' contributions is checked with one random
  linear checksum, without a join.
- Flows are tallied by their set of paths, and each report is checked against the tallies.

The truth is computed, not observed, so a unit test parses every generated packet and compares the
sums with the computed truth.

## What it found

The first cluster run of a steady scenario passed. Of the first 30 random fault scenarios, five
failed with "records of version 1, which the API does not list". That was the oracle's fault: it asked
for the versions stored since the first epoch, and a version that is replaced early in that epoch is
stored only in the epoch before. It now asks from the cluster's launch, and the same 30 seeds pass.

Deleting a wiped collector's files on the supervising thread took 0.5 s on a loaded machine, longer
than the fault itself. The directory is now renamed and deleted in the background.

## How much reports understate

The aim was at most 1% of flows, plus the share of the routers that were down. In the 30 scenarios:

| Reading of "share" | Scenarios within the aim | Worst excess |
|---|--:|--:|
| Down routers over all routers | 16 | 22.6% |
| Flows that the down routers recorded or lost, over all flows | 26 | 22.6% |

A report gives up a range for the whole epoch if it went unrecorded for a moment, so a short outage
of a busy router costs its share of flows, not 1/N. A 40-router fault scenario sat on the limit of the
first reading: 0.0340, 0.0342, 0.0344 and a failing 0.0352 against 0.035, because its killed router
owns 5.4% of the flows.

An independent review of the proposed second reading found it right in kind but looser, and set two
conditions: the allowance must not come from the report under test, and lost flows must not add to
it. The tests therefore allow 1% plus the flows that the down routers did record in that epoch.
`summary.json` and the scenario runner still give the first reading too.

The four that exceed even the second reading all have surges of 10 or 40 times with overflowing
tables. Ranges move between routers with different retained shares, and the report must assume the
worst owner for every flow, while real flows are spread over all owners. A tighter figure would need
to know when the flows were active, and would no longer be a lower bound.

Under that criterion, 19 of the same 30 seeds pass (17 under the first reading), again with no
violation. Only one of the 11 failures was examined: in seed 26 a client received a report with 2
manifests after one with 29, and the oracle took it as the last. That run predates the change that
keeps a collector from answering with a report older than its quorum read.

A second independent review showed that the first reading cannot be met in general: with 20% of the
flows on a path of two routers, a brief restart of one understates by 10%, against 3.5% allowed among 40
routers. It also found the replacement too loose, because duplicates enlarged the allowance. The tests now
allow 1% plus the flows that only down routers recorded, and an oracle test checks that definition.
[understatement.md](understatement.md) examines the scenarios that exceed it.
