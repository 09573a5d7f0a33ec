# Address classes: built, measured and left out

`controller --address-classes` is not in the product. The rule was to keep it if it misses no more flows than
`--allow-overlap` over the suite. It missed **3.87% against 3.17%**, where the default missed 8.68%. Also, 5 of 1,500 simulation
seeds fail with it.

The result is close. Without each run's first epoch, which has no table yet, classes missed 3.36% and overlap 3.44%, and
classes made half as many extra records. The comparison had one run per scenario and mode, at 100 routers instead of 400.

| Commit | Content |
|---|---|
| 26b2333 | The version that was compared, with tests, a user page and `bench/testbed/suite/compare_modes.py` |
| b56ad08 | A variant in which the default class has a level plan too |
| 83fcaf8 | The first attempt, on the planning loop of release 0.4.0 |

The testbed's part is in the product: `traffic.prefix_count` derives destinations from egress routers.

## Problem

With one hash space, disjoint ranges cannot cover rings and meshes, because their routes form cycles.
Routes toward one group of nearby egress routers hardly do, so each group can have its own level plan.

## Design

| Part | Choice | Rejected on paper |
|---|---|---|
| Class of a packet | It replaces the top 5 bits of the hash position. Ranges, rollout, manifests and merge keep their form. | A class as part of the context changes every format. |
| Number of classes | 32, one of which is the default | 64 would double the ranges in each version and manifest. |
| Table | Fingerprints of /24 and /48 prefixes in buckets of four. A router holds at most two tables of 1.75 MiB. | A longest-prefix match needs several memory accesses. |
| Learning | Egress routers add sampled prefixes to their load reports, and the controller counts votes. | Saved flows are available only after the epoch, and only to collectors. |
| Before the first table | The ordinary plan, scaled into the band of the default class | With the plain hash, the first class version would start two guard intervals before its table, and record flows twice. |
| Change of table | A version schedules it for an epoch boundary once all routers hold it. Routers stop all earlier versions there. One with another table is a `hash_key` gap, and one without it states a drop. | Waiting for a single active version, as a key rotation does, could take long with 1,000 link events an hour. |
| Loads | The estimate per context, times each class's recent share. Routers count by their newest table, so the plan is ready before it applies. | An estimator per class has too few flows to detect a surge. |
| Plan | The level descent for one class after another, then the online planner for the default class. When to solve, what to accept and the rollout are shared with the ordinary plan. | One descent over all classes has 32 times the variables. |
| Coverage | The least of the 32 bands. Such manifests have format 2, because an older collector would average the bands. | |
| Promise 1 in the oracle | A duplicate under one version is allowed only if a table that was sent gives the flow's prefix a class without its egress. | |

## The deciding comparison

Commit 26b2333 ran with real processes on the suite's reporting half, with a newly drawn seed. It was a development build
(clang, `-O1`, the controller `-O2`) on a 32-core AMD EPYC VM that other load kept close to saturation. The replay lagged by up to
3.5 s. No promise was broken in the 36 runs.

```sh
python3 bench/testbed/suite/compare_modes.py --set reporting --seed 2242 --flow-scale 0.1 --router-scale 0.25 --jobs 12 --output DIRECTORY
```

Each scenario had 100 routers, 300,000 flows per epoch, 25,000 prefixes, a tenth of the budgets, and five epochs of 60 s. Prefixes
were scaled like flows, so that an epoch reveals about as much of them as at full size. With 100 routers, a class has a quarter as many
egress routers as with 400, which probably favors classes. The default ran after the other two modes. The planning loop is that of commit
bf10030, which lacks the later fix for the level of a failed link, in all three modes.

| | Default | Overlap | Classes | Target |
|---|--:|--:|--:|--:|
| Missing flows | 1,764,874 (8.68%) | 643,762 (3.17%) | 787,649 (3.87%) | Those of overlap (missed) |
| The same without first epochs | 9.22% | 3.44% | 3.36% | |
| Worst epoch beyond the table space bound, median scenario | 12.35% | 0.64% | 4.83% | 0.1% (missed) |
| The same without first epochs | 12.35% | 0.64% | 3.98% | |
| Scenarios with at most a fifth of the default's loss, or 0.1% | | | 4 | 12 (missed) |
| Extra records, median epoch | 9.3% | 21.5% | 9.6% | 5% (missed) |

Three of those four scenarios lose nothing in any mode: `hierarchy-ample`, `hierarchy-usual` and `mesh-ample`. The others miss these
percentages of each epoch's flows:

| Scenario | Default | Overlap | Classes |
|---|---|---|---|
| hierarchy-short | 19.3, 27.9, 19.8, 25.1, 19.4 | 10.2, 24.0, 17.4, 17.4, 14.3 | 19.2, 18.2, 7.0, 12.1, 9.0 |
| mesh-usual | 0.5, 1.9, 7.0, 6.1, 0.3 | 0, 0, 0.9, 0.5, 0 | 0.4, 0, 4.7, 1.6, 0 |
| mesh-short | 10.0, 11.0, 20.1, 19.0, 11.8 | 1.1, 0.1, 9.9, 14.7, 0.6 | 10.3, 0.2, 11.3, 11.3, 0.3 |
| rings-ample | 0, 5.4, 3.9, 0, 0.5 | 0, 0, 0, 0, 0.4 | 0, 0, 3.3, 0, 0.6 |
| rings-usual | 0.2, 0.1, 0.6, 0, 1.3 | 0, 0, 0, 0, 0 | 0.1, 0, 0, 0, 0 |
| rings-short | 18.5, 19.1, 20.3, 22.6, 18.4 | 8.2, 14.0, 11.8, 13.7, 9.6 | 19.0, 12.3, 9.6, 8.6, 5.9 |
| dense-ample | 5.2, 5.1, 21.7, 4.3, 5.7 | 0, 0, 0.1, 6.9, 0 | 4.7, 0.1, 5.0, 0, 0 |
| dense-usual | 6.8, 10.3, 15.2, 17.7, 9.6 | 0, 0, 0, 0, 0 | 7.1, 0, 1.4, 2.1, 0 |
| dense-short | 14.2, 14.7, 17.0, 23.4, 19.8 | 3.4, 0, 1.6, 11.2, 2.1 | 14.1, 3.4, 6.4, 11.3, 8.9 |

Classes beat overlap in two scenarios with short budgets, where duplicates displace other flows, and lose in seven. The rule counts all
epochs, which was settled before the run. The first epoch occurs once in a deployment's life, so for a long run the two are level
within the noise of one run.

### Router speed

`packet_path_benchmark` of that commit has the argument `classes`, which applies a table of the greatest size. Three alternating runs
on the same busy VM had medians of 26.0, 29.6 and 32.9 million packets per CPU second without it, and 18.6, 17.4 and 21.7 with it.
That is 28% to 41% slower, against a limit of 10% (missed). It was a development build, and the lookup was not optimized.

## Options tried before it

These used the development half at 400 routers, with seed 1, a flow scale of 0.1, three epochs, one run each, and two drafts of the
planning loop. The runs of b56ad08 skipped the check of promise 1. Cells are the missing percentages of the epochs.

| Scenario | Overlap | Levels for all classes (b56ad08) | Online planner for the default class |
|---|---|---|---|
| rings-usual | 1.9, 1.4, 0.2 | 17.0, 2.9, 0 | 16.6, 2.9, 0 |
| rings-short | 3.1, 2.7, 2.8 | 11.3, 2.6, 1.1 | 10.9, 2.2, 1.3 |
| mesh-short | 15.4, 17.6, 15.9 | 22.9, 14.1, 11.0 | 22.1, 13.8, 11.5 |
| dense-usual | 0.3, 0, 0 | 5.5, 5.1, 0.9 | 5.5, 5.4, 1.1 |

**The default class limits the gain.** It holds the fifth of the flows whose prefixes have several egresses, the prefixes that were not
seen yet, and every surge toward idle prefixes. Level plans for the known demands, without events, missed:

| Share of the default class | dense-usual | rings-usual | rings-short | mesh-short |
|---|--:|--:|--:|--:|
| 28% | 1.44% | 1.39% | 1.05% | 11.9% |
| 20% | 1.05% | 0.43% | 0.38% | 10.9% |
| 0 | 0.07% | 0 | 0 | 8.7% |

**A wrong guess** was that patterns for the default class would remove that loss. The last column of the first table shows no gain, and
a solve on `dense-usual` took 2 to 3 s instead of about 1 s. The same router overflowed in both variants. The cause was not found. The
default class has only the local search, and the linear program was not tried for it. This variant was compared because it uses the
controller's own objective.

**The descent converges slowly where all tables are full.** On `mesh-short`, three passes over the classes missed 12.99%, and 34 passes
11.54%. Starting with a load error of 20% instead of 2% reached 12.13% in three passes, so the first plan now starts with a large error.

**Versions grow.** They took 90 to 135 kB instead of 25 kB on rings, and about 500 kB instead of 50 kB on the dense network.

The first attempt ran on rings of 40 routers and missed 21.0%, 6.8%, 1.6% and 2.4%. Its first epoch had only a level plan.

## Failures

| What happened | Cause | State |
|---|---|---|
| Routers crashed on receiving a table. | The decoder allocated two thirds of the buckets. | Fixed, with a unit test |
| The first attempt could record a flow twice under one version. | A router that missed a switch recorded an earlier version under the former table, and the others under the new one. | Found by reading, and fixed, with a unit test |
| Simulation seed 27 recorded a flow twice. | A leader without the option kept class ranges after a link change. | Fixed |
| Seeds 305 and 1486 end with a lasting `capture_drop` gap. | Probably a router that lacks the table in force. Tables are not stored. | Open |
| Seeds 524, 897 and 1048 record a flow twice under one version. | Each had a router that was down or not receiving. It may be the overlap that a version keeps with an unreachable router, which that commit's checker does not allow yet. | Open |
| One run of b56ad08 on `rings-usual` claimed coverage 1 for a path of 28 routers that lacked its only flow. | Unknown. It was the first epoch with a table, and did not recur in 18 later runs. | Open |
| Three attempts at the reporting half with 400 routers gave no figures. | Twelve runs at once exhausted 64 GiB, and offline plans outlasted a timeout. Six runs at once on a busy VM lagged by up to 110 s. | One run needs about 3 cores and 5 GiB. |

`build/simulate 0 1500 address-classes` runs those seeds. They had 2,206 moved prefixes and 2,149 withheld tables, and in about three of ten seeds the tables were
scrambled. The unit tests of the table, the planner, the router and the reports pass.

## Not done

- No run had 1,000 routers, and the whole suite did not run with 400.
- `simulation_test`, with its two injected bugs for classes, and `test_scenarios.py` were not run on that commit.
- The speed with the option off was not compared with a build without the code, and a router's memory was computed, not measured.

A further attempt should first store the tables, make the lookup cheaper, and shrink the default class.
