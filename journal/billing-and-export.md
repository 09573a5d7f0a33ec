# Billing totals and IPFIX export

## Where the totals live

A month must be billable with 15 days of flows, so totals need their own replicated home.

| Option | Outcome |
|---|---|
| etcd | Rejected on paper: collectors would need etcd credentials, and billing would stop without its quorum. |
| One permanent partition of the object store | The first plan. A wrong one: 43,200 objects per month and shard, without end, in a partition that every read lists whole. |
| One permanent partition per UTC day | Chosen. At most about 1,440 objects each, the size of an ordinary epoch, and replication, scrubbing and catch-up come free. |

Three replicas can compute the same epoch. Instead of electing a writer, totals name their inputs, and
replica *r* looks *r* epochs later. A stale write is then only a digest mismatch that the next pass fixes.

## Retroactive registration

The first idea was one digest of the whole prefix table per epoch. Adding any customer with a past date
would then have invalidated every customer's totals, including those that can no longer be recomputed.
Totals are keyed per customer by name and matched address ranges instead, so only customers whose
addresses really change are affected, and that case is refused for deleted epochs.

## Export without duplicates

A cursor (epoch, row number) cannot resume: rows have no defined order across replicas, and a revision
inserts rows. Waiting for a fixed settling time would silently drop what a cut-off router uploads later.
A per-epoch log of exported counters solves both with one subtraction, for 24 bytes per flow while the
epoch is open. It is written before the send, because a duplicate breaks billing and a hole of one
message does not.

The encoder is ours (two fixed templates, one field list) rather than libfixbuf, which was not measured:
it would load GLib into every router process, as everything is one program.
