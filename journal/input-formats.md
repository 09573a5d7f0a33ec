# Libraries and rules for input files

## Problem

Topologies arrive as CSV, GraphML, GML, Repetita text and node-link JSON. All commands share one
binary, so every router process pays for the importers' libraries, within a 32 MiB limit.

## Graph library

An empty C++ program linked with each candidate, measured once on a loaded 2-core machine:

| Library | Lines of `ldd` | Peak resident, KiB | CPU per start, ms |
|---|--:|--:|--:|
| None | 6 | 2,436 | 3.5 |
| pugixml | 7 | 2,620 | 2.3 |
| igraph | 25 | 7,092 | 8.3 |

The first two start times differ only by noise. igraph reads both GraphML and GML, but would take 14%
of a router's memory limit. We chose pugixml and wrote a GML tokenizer.

Routers later got their own executable, so commit a75d48c tried igraph 0.10.2 again. It gave our node and edge
counts on six Topology Zoo files, and read the largest (754 nodes) in 5.5 ms, so speed is no obstacle. It failed on
three small files that our readers get right, so ours stay:

| File | igraph |
|---|---|
| GraphML with a nested graph of routers | Returns 1 of the 2 links, without a warning |
| GML with the label `Z&#252;rich` | Leaves the entity in the name, which then matches no demand |
| GML with string ids | Refuses it |

Every format feeds one `GraphBuilder`, which gave a free cross-check: the Topology Zoo has 276
networks as GML and as GraphML, and TopoHub has 707 as GML and as JSON. All eight counts of
`flowstitch topology` agreed for every pair. All 535 Repetita graphs were read too. One file was
refused: TopoHub's `external/backbone/graph.json`, which lies outside its data set and whose edges
have no `target`.

## Tables

libcsv splits the fields, in strict mode so that a stray quote cannot swallow rows. The separator is
the one under which a line contains the required column names, which also skips titles. `1.500` in a
semicolon-separated file is refused: a wrong guess would be off by a factor of 1,000.

Of 59 saved variants of a link table, 39 gave the same result, 2 changed a name on purpose, and 18
were refused with the cause. None was misread.

Unknown columns were at first ignored silently, and a registration with `Start date,End date` lost both dates. Refusing
every unknown column would break files that the documentation had allowed, and a warning alone would leave the bill
wrong. So the reader warns, and a schema refuses a column that looks like one of its own. After that change:

| Table | Variants | Same result | Refused with the cause | Changed on purpose |
|---|--:|--:|--:|--:|
| Links | 60 | 40 | 18 | 2 |
| Demands | 60 | 33 | 27 | 0 |
| Budgets | 59 | 32 | 26 | 1 |
| Registration | 52 | 38 | 12 | 2 |

Reading 158,814 demands takes 31 to 34 ms of CPU, and 98,910 Repetita demands 11 to 17 ms. The profile
is flat (libcsv 14%, name lookup 17%), and this is under 2% of a 2 s plan, so it was not tuned.
