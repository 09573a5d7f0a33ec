# Address classes: an unfinished experiment

`controller --address-classes` is not in release 0.5.0. Commit 83fcaf8 has an implementation that runs on
real processes. It was left out because the five promises were not verified for it, and not because the
comparison over the whole suite went against it: that comparison is still open.

## Problem

With one hash space, disjoint ranges cannot cover rings and meshes, because their routes form cycles.
Routes toward one group of nearby egress routers hardly do, so each group can have its own level plan.

## Design

| Part | Choice | Rejected on paper |
|---|---|---|
| Class of a packet | It replaces the top 5 bits of the hash position. Ranges, rollout, manifests and merge keep their form. | A class as part of the context changes every format. |
| Number of classes | 32, one of which is the default | 64 would double the ranges in each version and manifest. |
| Table | Fingerprints of /24 and /48 prefixes in buckets of four; at most 2 MiB and 524,288 entries | A longest-prefix match needs several memory accesses. |
| Learning | Egress routers add sampled prefixes to their load reports, and the controller counts votes. The first table is built after a quarter of an epoch. | Saved flows are available only after the epoch, and only to collectors. |
| Change of table | A version schedules it for an epoch boundary once all reporting routers hold it. A router that lacks it states a drop, and one with another table is a `hash_key` gap. | A table inside each version would add 2 MiB to every commit in etcd. |
| Loads | The existing estimate per context, times each class's recent share | An estimator per class has too few flows to detect a surge. |
| Plan | The level descent, for one class after another, given the others' loads | One descent over all classes has 32 times the variables. |
| Coverage | The least of the 32 bands | |

The testbed's part is in the release: `traffic.prefix_count` derives destinations from egress routers.

## Measurements

All used a development build and the planning loop of release 0.4.0, with one run each.

On rings of 40 routers with 100,000 flows and budgets of 7,000, the four epochs missed 21.0%, 6.8%, 1.6% and
2.4%. The first has no table yet, so all of its flows are in the default class. That class has only a level
plan, which on rings was no better than recording at the ingress.

The first attempt at the reporting half ran all twelve scenarios at once at twice the speed, on 32 cores with
64 GiB. That was a mistake. With classes, the replay fell over 200 s behind and processes were killed,
probably for lack of memory. The runs with overlap and with default options did not all finish either.

They also filled the disk. A second attempt with `rings-usual` and `mesh-usual` replayed all epochs in the
three modes, but reached its timeout of 300 s while it computed the offline plans, and gave no figures.

## What is missing

- The simulation does not exercise classes, and the new code has no unit tests.
- The oracle does not know the table, so it skips the check for duplicates under one version, as for
  `--allow-overlap`. A prefix with several egresses can be misclassified after few samples, and then be
  recorded twice.
- Classes have their own branch in the replanner, which ignores the worst path.
- The cost in router speed is unmeasured, with the option on and off. A router can hold three tables, which
  is 6 MiB against a limit of 4.
- Tables are not stored. After a change of leader, a restarted router records nothing until the next table.
- There was no run with 1,000 routers.
