# The epoch boundary, bad clocks and route convergence in merge

## Which parts of the previous epoch to compare with

Clock skew can put one packet into two epochs. The obvious rule compares a part with the parts that
were counted in the previous epoch. Those depend on the epoch before, and so on: a late batch could
revise any number of epochs, and replicas with different retention could disagree.

Two bounded rules were considered on paper:

1. Compare with the parts that the previous epoch would count without its own boundary rule. If two
   routers record a flow through several epochs and the larger count alternates, both are
   disqualified.
2. Compare with all parts of the previous epoch, counted or not. This was chosen. It is safe for any
   choice that the previous epoch makes or later revises, and needs no earlier merge result.

Under any of these rules, a new owner's record that starts just after the boundary conflicts with the
former owner's last part, and a large flow would lose nearly the whole epoch. Routers therefore split
every record one guard interval after the epoch's start, which took a fourth part per record. The
rule then costs at most one guard interval of the flows that two routers record across a boundary.

## Details that decide correctness

- Windows must be more than a guard interval apart, not at least one. With both clocks at their
  bounds, two timestamps of one packet differ by exactly the guard interval.
- The clock error is in each batch, not only in the manifest. A batch can be saved and queried while
  its manifest never arrives.
- A clock error near half an epoch lets a packet skip an epoch, beyond the reach of the boundary
  rule. Such records contribute no counters.

The random test gives packet i a size of 2^i bytes. A sum holds no packet twice exactly if its set
bits equal its packet count, so that check needs none of merge's rules.

## Route convergence

`bench/collector/convergence/run` forwards packets hop by hop while routers change routes at random times; the
table is in docs/merge.md. Loops were expected to dominate, but 58,448 looped packets at 1 s of
convergence came with only 77 excess packets in 3 of 4,258 rerouted flows. A loop between two routers
uses contexts that own no range, and such contexts also make the history incomplete, which turns off
the proof by paths.

Two results were unexpected. Simultaneous convergence is not exact either: packets in flight mix the
old and new routes, and 5 flows had one excess packet. And with any realistic convergence time, over
80% of link events make the history incomplete, so merge then keeps only one of two records whose
windows are within a guard interval of each other.

## Mixed routes

Too high a counter is a wrong result, however rare. The model above also hid a worse case: it assumed that
a context which reverses a packet owns nothing, but level plans did give such contexts ranges. They no
longer do.

| Proof by paths | Overcounted of 4,258 | Flows that lose a part |
|---|--:|---|
| Paths of single states, off if the history is incomplete | 2 to 5 | All, in the 83% to 89% of events with an incomplete history |
| Off near every link event (on paper) | 0 | All |
| Walks that may change state at each hop, toward one egress | 0 | 40% to 43% |

The last was built. A graph of the contexts that manifests show would need no routing model, but on a ring
it connects every pair of owners.

We first let mixed routes make the history complete, too. A review showed that a flow of one packet can then
be missed while `min_coverage` is 1, so reports still call such an epoch incomplete.
