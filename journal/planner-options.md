# `min_coverage_cap`, `allow_overlap` and the baselines

Four of the six test networks cannot be covered fully without duplicates. The question was what
that loss consists of and what an operator can trade for it. All figures are minimum / total
coverage from `planning_baselines`; docs/internals/planner.md has the whole table.

| Network | Default | Cap 0.5 | Overlap | Duplicate records |
|---|---|---|---|--:|
| dual-core | .931 / .991 | .911 / .991 | 1 / 1 | 4.7% |
| rocketfuel-1239 | .819 / .987 | .500 / .991 | 1 / 1 | 1.2% |
| flat-mesh | .657 / .953 | .500 / .969 | 1 / 1 | 3.5% |
| cogent-rings | .878 / .982 | .500 / .999 | 1 / 1 | 1.8% |

The LP with origin-destination tags reaches 1 / 1 everywhere. The loss is therefore not a lack of
table space: it comes from deciding by local contexts while recording nothing twice.

## `allow_overlap`

The first idea was a second phase that fills the gaps of a pattern plan. That needs the uncovered
flows of each context, and so a traffic matrix. It was not built, because a level plan without its
order constraints does the job: every walk still covers every hash, and a descending context merely
causes duplicates, which the descent charges for. The result also keeps its coverage after any
reroute. It is off by default because raw records are no longer unique under one version. The charge
per duplicate was not tuned, so fewer duplicates are probably possible.

## `min_coverage_cap`

It gains at most 1.6 points of total coverage, for up to 38 points of minimum coverage. It is off by
default, and overlap is the better trade wherever duplicates are acceptable.

## Baselines

- The greedy method fills tables with the busiest contexts, which blocks the others on their
  paths, and leaves some paths with nothing. It is the simplest variant. One that weights poorly
  covered paths or tolerates duplicates would do better, so its figures do not bound cSamp-T.
- On flat-mesh, uncoordinated sampling has more total coverage than the default plan (.964 against
  .953), because it records flows twice. Its worst path has .160.
- A test first demanded 95% of the tagged bound on rings of 12 routers, and got 73% to 92%. That
  threshold had no basis. The test now compares with the LP over all patterns on rings of five.
