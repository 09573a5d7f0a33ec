# Reports without a list of paths

## Problem

A 12 by 12 grid of equal weights has 41 million shortest paths. Release 0.4.0 failed every query and bill there. A later fallback
enumerated up to 694,000 paths per egress router before it gave up, which by estimate is a minute per revision. It was never run.

## Options

| Option | Result |
|---|---|
| Per hash interval, the least weight over all paths of a pair | Not built alone. It understates pattern plans, whose paths lose different hashes. |
| Sampling paths beyond a limit | Not built. The mean would no longer be a bound. |
| Joining equal path suffixes, and the first option beyond 32,768 classes | Exact on 610 random epochs against a reference that tries every microsecond. A 24 by 24 grid with two edge routers and 16 trillion paths takes 0.05 s. |
| The same, ignoring which routers have gaps beyond 32 classes per router | Chosen |

The wrong guess was that one limit suffices. With no manifest at all, each path has other gaps, so nothing joins. The grid's cluster
test then took 11 to 18 s, and its report once took 40 s under a load average near 50. With the second limit the test takes 7.5 s under that
load. These are single runs of a development build on two shared cores.

A grid in which every table overflows by another share can still reach the larger limit; that case was not timed. Nor was a
400-router hierarchy timed against enumeration. Listing paths now evaluates them per request, except for fully covered pairs.

## When every table overflows

With 1,000 full tables, a report took 7 to 11 s on eight cores ([multiple-machines.md](multiple-machines.md)). Each router has
its own retained share, so few paths join, and each class pays both for its profile and for the evaluation of one of its paths.
Of the busy samples, that evaluation had 26%, the allocator 13%, profile arithmetic 11% and hashing profiles 7%.

Commit fcb0da1 interns only the profiles that can still be joined, hashes them with XXH3, caches the profile of each group of routing states, and
evaluates a weight again only where its holding ends. `coverage_bench 20000 400` went from 5.65 to 4.97 s of CPU time, with equal bounds.
That is one run of each development build, side by side, and the changes were not timed separately. Not tried: taking a class's
losses from its profile instead of a path, and dividing the egress routers among the collectors, which all compute the same paths.

## The measured coverage of an outage

With all routers down for 3 of 8 epochs, a missing epoch had the mean weight, which gave 62.5% for a true 61%. No weight is safe,
so the figure is now unknown. The first version made it unknown for every period that includes a deployment's start, because the feed
saves epochs before any router records. A deployment now begins with its first recorded epoch.

The same error existed within an epoch: the sample showed 100% although all routers were down for a quarter of it. The estimate is now multiplied by the
longest counted share. Summaries that 0.4.0 cached keep their former estimate.
