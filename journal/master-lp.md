# The pattern LP: solver, pricing and re-solves

Figures are minimum / total coverage. They come from single runs on a busy two-core machine, so
the limits are CPU seconds unless stated.

## First version (tag `baseline`)

Clp, cut pricing, and a local search that inserts a context, evicts its conflicts and refills.
With a 10 s wall limit: cogent-rings .821 / .979, rocketfuel-1239 .809 / .986, flat-mesh
.662 / .922 and dual-core .939 / .989. Each missed one of its two targets.

## What was tried, in order

| Change | Result |
|---|---|
| A dense tableau instead of Clp | Clp and its libraries took 61% of the time of the small random tests; the tableau takes about 10% on flat-mesh. Coverage did not improve (flat-mesh .660 / .922). Clp remains as the tests' reference. |
| Local search follows every gaining insertion after the forced one | cogent-rings stayed at .8213. Kept, but its gain was never shown by itself. |
| Accepting moves that lose up to 20% of the inserted weight | Still .8213. Removed before it was committed. |
| Total coverage weighted 0.001 instead of 0.05 in the first stage | Still .8213. |
| An exact conflict graph (92147ef) | cogent-rings .883 and rocketfuel-1239 .824 in 3.4 s. |
| The first stage ends at half of the time | flat-mesh .671 / .925 in 9 s, where the second stage never began, became .649 / .952 in 12 s. |
| The second stage may spend the whole 0.005 | cogent-rings .883 / .981 became .878 / .982. |
| Searches of 0.5 instead of 2 million steps, with dual smoothing 0.85 instead of 0.7 | The minimum on flat-mesh went from .667 to .671. 1 million steps and 0.85 are in use. |
| Doubling the search depth at each stall (78e10b7) | A ring of 300 routers gained 0.0001 and dual-core 0.003, in five times the time. Removed. |

The wrong guess was that pricing was stuck in a local optimum. Four different searches that end at
the same four digits have found the optimum of the problem that they were given. The conflict search
took a context as downstream if it shared a target with its predecessor and with the root, although
the root may reach that target by another route. That added false conflicts. Worse, a false context
could mark a link as visited and hide true conflicts, and a cluster on rings.toml got overlapping
ranges. The end-to-end tests had not noticed; the graph is now compared with path enumeration.

## Re-solves

Each slice in force is a block with its own width row, and a pattern belongs to one block. The LP
therefore knows exactly which flows a pattern moves, and which contexts a frozen router holds. The
price is that each block needs its own patterns. After tripling the largest ingress of
cogent-rings, with 0.4 s, total coverage net of shedding rose from .89 to:

| Blocks | Searches per round × steps, smoothing | Total | Moved flows |
|--:|---|--:|--:|
| 128 | 16 × 1,000,000, 0.85 | .977 | 29% |
| 128 | 32 × 100,000, 0.5 | .987 | 32% |
| 64 (chosen) | 32 × 100,000, 0.5 | .987 | 32% |
| 24 | 32 × 100,000, 0.5 | .986 | 31% |
| 64 | 32 × 20,000, 0.5 | .985 | 30% |

Link failures were expected to be the hard case on rings. Three of them left the old plan at .98.
The damage came from links that return: no path crossed them, so their contexts seemed uncovered and
owned every hash, and a router was forecast at four times its budget. Such a link now takes the
masks of the router's other links.

Not tried: planning for the union of the present paths and those with all links up.

The controller no longer uses this LP for re-solves; see [control-objective.md](control-objective.md). Commit 95260ff has the blocks.

## Clp against the dense tableau on the large instances

`LinearProgram` was reimplemented on `ClpSimplex` (warm starts, no scaling, the dual simplex after new rows) and linked into
`planning_baselines`. Both ran side by side on a busy 32-core VM, once each, with 9 s and two threads.

| Network | Tableau | Clp |
|---|---|---|
| dual-core | .9307 / .9910 | .9307 / .9910 |
| flat-mesh | .6590 / .9511 | .6350 / .9525 |
| rocketfuel-1239 | .7800 / .9888 | .8191 / .9871 |

These runs started from 64 cuts. With the usual 32, the tableau reaches .8191 / .9871 on rocketfuel-1239; why it stopped early with 64
was not found. The tableau stays for its 2.4 points on flat-mesh, the one instance that the time limit ends. That is a thin case
from a single run.

## The gap in total coverage

The default plan is up to 3.4 points below the best total coverage. That is the price of the worst path rather than a weak search:

| Network | Default | `--min-coverage-cap 0` |
|---|---|---|
| flat-mesh | .659 / .951 | 0 / .986 |
| cogent-rings | .878 / .982 | .448 / .999 |
| rocketfuel-1239 | .819 / .987 | 0 / .990 |

The slice search's patterns were tried as first columns (b049b7b). They changed no converged result by more than 0.001, and on flat-mesh
they took so much of the time that the minimum fell to .42. Two short slice searches as candidates of their own
(453cbba) still gave .39 there, against .65 without them, and no gain on a dense network. They were removed.
