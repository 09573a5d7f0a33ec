# Design review after release 0.1.0

The review compared the tree with the style guide. Scripts checked all includes, duplicated lines,
unused functions, function lengths and tests without assertions. They found no dependency cycle, three
undeclared dependencies, two unused ones, and no identical run of six lines. All repeated logic was found
by reading, because each copy had other names: Dijkstra's algorithm, file mapping, link decoding, a
thread pool and the call to another shard. Capture, batch encoding, the benchmarks, the tools and most
of the planner were not read.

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
