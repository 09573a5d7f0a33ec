# A failed closing or registration replaced a confirmed one

Found by the billing and answers testers (models).

A collector crashed after it had written entry *n* to its own disk. The other two gave index *n* to a later, confirmed request.
When the first returned, hashes decided the order. The store agrees on a set, and nothing made an index unique.

Each index is now decided by Paxos; [the format](../../docs/formats/billing.md#the-log) has the steps. A quorum read returns every completed
write, which is all that the shared-memory form of Paxos needs. So there is no new message between replicas, and ballots survive a wiped disk as
all objects do. The decided entry is an ordinary `Registration`, so stored data needs no migration.

A commit mark after the write, as the testers suggested, was not tried: a crash can strand the mark just as it strands the entry.

Tests: `RegistryCrashTest` crashes the writer in each of its writes. `RegistryHistoryTest` interleaves duplicated, failing and delayed
requests at every store operation, for 100 seeds. Both failed on the former code. They run on a model of the store, not on simulated replicas.
Without the adoption of accepted entries, 38 seeds failed; without the check for higher ballots, 13.

Costs:

- A change takes four quorum writes instead of one, and its entry is stored twice.
- A failed request can still take effect, but only before the next confirmed one.
- A collector of release 0.5.0 writes no ballots, so the order holds once all collectors of shard 0 are upgraded.

The original scripts pass with the fix.
