# Flows whose packets differ in TTL

## Problem

With the proofs of [counter-proofs.md](counter-proofs.md), a flow that alternated between two TTLs looked like a flow
whose packets pass twice. Merge kept one TTL, so a sender could halve its prefix bill, and per-packet load balancing or a
repeated traceroute lost bytes innocently. Release 0.3.0 counted such flows in full, and loops many times over.

## What cannot be proven

A router sees two identical packets on one context, with the TTLs 64 and 60. Either the sender sent both, or the first
left the network, passed a scrubber and returned. Every router of the deployment sees the same in both cases. No rule that
never overcounts can therefore add them, and only packets that differ in something can be told apart.

## Options

All but the last were rejected on paper.

| Option | Why not |
|---|---|
| Add the parts if the context lies on no cycle of observed contexts | Any exit may lead to any ingress outside the network, so every context lies on a cycle. |
| A loop would also show a third TTL | A short loop, or a router that sends every second packet back, shows exactly two. |
| A packet is new if its TTL exceeds its predecessor's | That is true only for the higher TTL, which was already counted. |
| Keep the greatest IP identification of each flow | It wraps after 65,536 packets, many senders randomize it, and the slot's cache line is full. |
| Remember a digest of every owned packet | It costs a cache miss per packet, and 1 million packets per second would need 5 MB for a TTL difference of 4. |
| Remember digests only for flows whose TTLs vary, and for a few new flows | Built |

## Details that decide correctness

- The first sketch of the history stored, for each bucket, until when an evicted packet could still return. One evicted packet with
  the TTL 255 would then block its bucket for 38 s. Each part now states how far back its packets were compared, and merge
  checks that against the actual TTL difference.
- The first packets of a flow come before its second TTL is known. A router therefore also checks 2,000 packets per second of
  flows with one TTL. That makes a quiet router exact. A busy one gives up the packets before the first change of TTL, or
  the overlap after it if that is less.
- Repeated packets are kept in unchecked parts, not dropped. Otherwise a sender of identical packets could hide 99 of them
  behind one with a higher TTL.
- Firewalls randomize TCP sequence numbers, and segmentation offload can renumber IPv4 packets. A TCP packet is new only if both
  fields are. The proof applies within one context only, so that the usual path through a firewall beside a router needs
  no assumption about either.
- A UDP checksum that awaits offload changes between two passes. It equals the sum of the pseudo-header, and is then ignored.
- The rule for traffic that always passes a scrubber removed a proven packet at the end of an epoch, and a test counted 999
  of 1,000. It now applies only to parts that conflict.

## Results

`tests/collector/merge/sampled_merge_test.cc` sends 1,000 packets across an epoch boundary through a real sampler and merge.

| Traffic | Counted |
|---|--:|
| The TTL 64 alternates with 62, 30, 128 or 255, in runs of 1 to 499 packets | 1,000 |
| Repeated traceroutes, or 200 random TTLs | 1,000 |
| Alternating TTLs, and every packet passes twice | 990 to 1,000 by the test's limits |
| Identical packets, of which every tenth has another TTL | 900 |
