# Where traffic entered

## Problem

A record knows only its own context. The routing history gives the ingress routers that could reach
that context, but half of an attack's rows had 2 to 8 candidates.

## Choice

Counting the rows that were recorded at their ingress would be exact for those rows but biased,
because the plan gives each edge router another share of the hash space. The audit sample does not
depend on the plan. A query scans the matching rows as usual, computes their fingerprints from the
hashes of the address dictionaries, and looks them up in the epoch's sample. Shards hold disjoint
flows, so their counts add up.

- A long flow is sampled in all of its epochs or in none. Treating its rows as independent would make
  the intervals too narrow by the square root of the number of epochs, so the variance is summed by
  fingerprint. The unit test checks both the width and the true shares of 90 intervals.
- Byte shares are not offered. A few flows carry most bytes, and a sample that misses them gives a
  wrong share together with a narrow interval.

In a testbed run with 8,367 matching flows, of which 1,013 were sampled, the four shares had intervals
of 6 to 9 points in width.

## A transit router named as the ingress

The cluster test failed once, with a core router among the ingress routers. The first version took the
previous hop of a flow's first observation as its ingress. That is right if that router was down or sent
the packet itself, and wrong in two other cases:

- The packet passed the earlier routers just before an epoch boundary, so they list it in the previous epoch.
- The earlier routers' buffers were full, so they list fewer flows than a quiet egress. An attack causes exactly this,
  and the traffic matrix had the same error at both ends of a path.

A flow now counts for an end only if the lists prove that end, with the weight of the lists that the proof needs.
The coverage estimate keeps the larger sample, because it needs no end.
