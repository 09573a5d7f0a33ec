# Design review after release 0.1.0

The review compared the tree with the style guide. Scripts checked all includes, duplicated lines,
unused functions, function lengths and tests without assertions. They found no dependency cycle, three
undeclared dependencies, two unused ones, and no identical run of six lines. All repeated logic was found
by reading, because each copy had other names: Dijkstra's algorithm, file mapping, link decoding, a
thread pool and the call to another shard. Capture, batch encoding, the benchmarks, the tools and most
of the planner were not read at first; the last section covers all but the first two.

## Retention is not one boundary

Reports, queries and billing assumed that an epoch exists everywhere or nowhere. Each replica deletes
by its own clock and disk use, and four errors followed.

| Error | How it was found |
|---|---|
| A query returned 0 of 240 rows and claimed coverage 1, in 3 of 12 requests. A quorum read omits what the answering peer has deleted, and the coverage and the rows came from different peers. | Reading `sync_session.cc`, then the stored release with `--retention-bytes=1` on one replica |
| `coverage` reported an epoch that another shard had deleted. | Known from journal/audit.md |
| A backdated registration was checked against shard 0 only. Another shard's totals then no longer matched the customer, and could not be recomputed. | Reading |
| Another shard's oldest epoch came from one replica, which might be catching up. Coverage was then 0, and billing could save that figure. | Reading |

The first belongs to the replication protocol. For the last, a quorum read now confirms each
deletion. It uses two routes of 0.1.0, since a new one would fail during a rolling upgrade.

| Option for reports | Result |
|---|---|
| Ask every shard on each request, as queries do | Not built. A shard without a quorum would block the other shards' reports and `status`, when operators need them most. |
| Poll the other shards four times per epoch | Chosen. A report can outlast a deletion by a quarter of an epoch, or by as long as that shard is unreachable. Queries and billing still ask on each request. |

## Smaller decisions

- **No OpenAPI response schemas.** Handlers build JSON directly, so schemas would be a third copy of
  every field, after the docs and `web/responses.d.ts`, and nothing would check them.
- **DuckDB stays optional.** Debian 12 lacks it, and one test does not justify a second package
  source. The same test now always runs with SQLite. It passed with DuckDB 1.5.1 from conda-forge.
- **`init` refuses a budget of 0.** It had taken 0 for "not listed" and assigned the default.

## Planner, testbed, benchmarks and tools

These were then read line by line, and the remaining findings were fixed.

| Finding | Change |
|---|---|
| `ingress_routers` used the initial topology in an epoch without a routing history. | It shares coverage's search for the last saved routes. |
| A query claimed an epoch that retention deleted between the coverage read and the scan. | After the scan it checks that every shard still has the first reported epoch, or fails. |
| The planner and merge each defined `flowstitch::RowKind`, against the one-definition rule. | The planner's is `ConstraintKind`. |
| `kFullCoverage` was 1 - 1e-6 twice and 1 - 1e-12 once. | The controller must notice a gap of one hash, so it keeps its value as `kGaplessCoverage`. |
| The oracle accepted a flow whose records were all duplicates. | An adjacent epoch must have the flow. It is read again, because a bitmap per epoch would grow quadratically with the run. |
| `bench/controller/control` checked nothing. | It compares one path per demand with the planned coverage. |
| Another thread pool (pricing), deadline checks, the benchmark network, directory locks | Shared. |

Claiming less was no option for the query: the summary is sent before the rows. The check is
conservative, and also fails a query that had scanned the epoch before its deletion. An exact one
would need a new parameter between shards, which 0.1.0 would refuse during a rolling upgrade.

Three similar pairs stay. The uniform demands of `plan` exclude a router's traffic to itself and the
controller's include it, so sharing them would change plans. The benchmark's IPFIX sender has fewer
fields than the exporter, in the peer's favour. The history checker repeats parts of the oracle in order
to be independent of it.
