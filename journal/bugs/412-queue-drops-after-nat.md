# Bug 412: Packets that a queue refused after NAT counted as forwarded

**Found by:** the capture tester (a model). With source NAT and a full queue, about 20 of 60 flows had a row, and none was `(discarded)`.

**Cause, fix and test:** The same as for [933](933-queue-drops-count-as-link-load.md). At the ingress, the discarded packet has the translated key, like the
rest of its flow.

**Cost:** That of bug 933.
