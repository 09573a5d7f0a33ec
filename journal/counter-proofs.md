# Proving counters without routes

## Problem

Release 0.3.0 added two records if no known route had both contexts. Policy routes, scrubbers and loops broke that
proof, and one customer was billed 1.74 times its bytes. Without the proof, a rerouted flow lost its smaller record.
The targets were counters that are never too high on any routes, and at most 0.1% of bytes given up on
suvara-realistic.toml.

## Which proofs

On paper, time alone cannot reach the targets. Every handover would cost at least one guard interval of 200 ms, so five
link events would cost a flow 1.7% of an epoch.

| Proof | Decision |
|---|---|
| A gap of k hop delays if the TTL is k lower | Kept. The only safe hop delay is the path delay, because one link can be the longest path. A separate setting would tighten it, but a wrong value would overcount. |
| Only the clock errors if the later part has the higher TTL | Kept. |
| No gap for equal TTLs | Kept for forwarded packets without labels. It needs every router to lower the TTL, which the parts for re-entry need anyway. A discard can precede the decrement, and a popped label can expose an equal TTL. |
| One path delay if the two contexts name all routers of a walk of 2 or 3 hops | Kept; see below. |
| No gap if the contexts are not adjacent although the TTLs differ by 1 | Rejected on paper: one wrong line in an interface map would double a bill. |

`bench/collector/convergence/run` reroutes 2,317 flows on rings with chords, with a random owner on each path. No packet
is counted twice, with up to 28,967 looped packets. A flow loses this many milliseconds of its traffic on average:

| Convergence time | 0 | 50 ms | 200 ms | 1 s |
|---|--:|--:|--:|--:|
| k hop delays always | 176 | 179 | 173 | 154 |
| One path delay for walks of 2 or 3 hops | 152 | 155 | 151 | 135 |

The worst flow loses 2.5 s in both, which is the head of 16 hop delays.

The testbed's `merge_loss_byte_share` on suvara-realistic.toml was 0.456% with the rules of 0.3.0, and 0.121% with the
first row's rules. On rings-realistic.toml, where 36% to 86% of the records are extra, it was 0.96%. Each is one run on an
overloaded 32-core VM.

## The epoch boundary

The former rule compared a part with all parts of the previous epoch. Traffic that always passes a scrubber would then lose
the start of every epoch. Comparing with the counted parts would chain all epochs together
([merge-rules.md](merge-rules.md)). Now each epoch decides from its own parts alone whether only its first passes are
eligible, and the next epoch repeats that decision.

A loop can delay a packet by 255 hop delays, so merge can no longer ignore the previous epoch's records that end early. It
hashes all of them, and one byte per record with its TTL spares the decoding of ordinary continuing flows.
`bench/collector/merge/run` took 2.65 to 3.11 CPU seconds in release 0.3.0, which did not include a previous epoch. It now
takes 3.18 to 3.39 without one, and 3.82 to 4.12 with one (32-core AMD EPYC).

Branch and bound is exponential for chains of equal parts, which records with 24 parts produce. Dynamic programming in time
order replaced it. It breaks ties in the same way, so one search serves both sets of rules. A run of release 0.3.0 with five
link events and 32,577 records merged to the same rows.

## Where to split

The router cannot know k, so a run starts with parts that double in length. Splitting every flow that has two packets would
add parts to half of all records. A fixed least size of 8 KiB would instead cost a slow flow in a small network seconds of its
traffic. The least size therefore grows with the table's record count. Other values were not measured.

| Version | Packet path, million packets/s |
|---|--:|
| Release 0.3.0 | 37.1 to 48.1 |
| Each split rewrites the record's list, and a full pool starts sweeps over all slots (`45a2c26`) | 22.9 to 25.3 |

I had estimated 6% for the splits. Reading the lists alone took nearly as long as parsing, because each node is a cache miss.
`56a4bbb` appends a part without reading the list, handles such packets in a later loop after a prefetch, and reclaims parts
by sampling. [router-recovery.md](router-recovery.md) has the result.

The first rule for a full record removed its smallest repeated part. A test with a flood of random TTLs then kept 1 of the
40,000 packets of the most frequent TTL, which started late. Parts are now compared by their rate.

## What is still lost

By these proofs, a flow that alternates between distant TTLs cannot be told from one that returns.
[packet-identities.md](packet-identities.md) adds a proof for most such flows.

Parts of older routers have no TTLs. Assuming one path delay for them would lose far fewer bytes during an upgrade, but a
loop between two routers could then overcount. They get 255 hop delays. With a link that flapped every 6.5 s, mixed epochs of 4 s
then held 58% to 94% of the bytes.

Much of that is the epoch after a move, whose only part conflicts with the former owner's. A mixed epoch now gives up the former
owner if the flow continues. By calculation, a move at a uniform time then costs 0.5 epochs of the flow's bytes instead of about 0.9.

A proof from the observed contexts would recover most of the rest: two contexts that no observed walk joins share no packet. It was
not built, because a scrubber that returns traffic at another router joins any two contexts, and that bill would double.
