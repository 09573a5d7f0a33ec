# Queries over the whole retention period

## Problem

A search for an absent address over 21,600 epochs of 400 routers was extrapolated to 34 CPU seconds.
For each epoch it loaded the object index, computed the revision and opened the overlay. The batch
filters also have 2% false positives, so it then opened 8 batches. A time series of all traffic
scanned every flow.

## Choice

More bits in the batch filters would remove only the last of these costs. Instead, each epoch has two
small cache files that a query can validate without opening the epoch: a Bloom filter of all its
addresses, and its totals. They are keyed by the digests that one quorum exchange returns for the
whole period. A background thread writes them, so they also appear for epochs of earlier releases, and
merge is not delayed. Its CPU time and the size of a filter for 12 million flows were not measured.

## Results

`bench/collector/absent_search/run` on a 32-core AMD EPYC VM, with the data in tmpfs: five searches took
0.79 to 1.25 s, with a median of 0.86 s. Background merges and reports were still running. The batches
have only four records, which makes each false positive cheaper than in production. The cost of a
skipped epoch does not depend on its size.

The first attempt used `flowstitch query`, and had no answer within 150 s, nor within 60 s after a
restart. The generated epochs have no saved coverage summaries, and the collector had computed 6,753 of
them by then. The benchmark now uses the route for shards, so its figure excludes the coverage.

## A replaced replica

A replaced replica has no filters, and a search merged every epoch that had none. The background thread also finished all of
its merges before it looked for new epochs, so during a catch-up its filters could lag by hours.

| Option | Outcome |
|---|---|
| Copy the filters from a peer | Not built. A search needs 64 bytes of each filter, not the whole file. |
| Ask a peer which epochs lack the addresses, and accept those with equal digests | Built |
| Look the addresses up in the batches' dictionaries before merging an epoch | Built, for the false positives and for epochs that no replica has a filter for |

`bench/collector/long_period/run` replaced the earlier benchmark. It uses the public route, so its figures include the coverage with 400 gaps per
epoch. These are three runs on tmpfs, built by clang with -O2, on four cores of a busy VM. The two changes were timed only together.

| Seconds | First search | Later searches (medians) |
|---|--:|--:|
| Restarted replica | 0.51–0.55 | 0.40–0.42 |
| Replaced replica, without any cache | 0.88–0.99 | 0.71–0.84 |

Epochs of full size were not measured. About 65 of 21,600 filters are expected to give a false positive, and each of those epochs is opened.
