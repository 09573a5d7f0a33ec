# Bug 218: a brief read error removed saved records

**Found by:** the durability tester (a model).

**Symptom:** After reads had failed for two seconds on the only holder, or on all three replicas, three healthy
collectors answered with status 200 and no records, also after restarts.

**Cause:** A failed read counted as corruption and a failed `stat` as size 0. The object left the index file, and the
peers completed their catch-up with a replica that no longer listed it.

**Fix:** `StoredEpoch` separates unreadable from corrupt data. An epoch with unreadable data is not caught up, keeps its
index file, and is read again at each maintenance run. Sync replies name such epochs, and a peer's catch-up waits for
just those. The data is forgotten once each object is stored again, or once both peers were copied while caught up
(`ReadErrorRepair`). The scrub also restores intact objects that an index omits, which repairs stores that 0.5.0 has
damaged. A failed first write can no longer remove a segment that a failed listing had hidden.

**Test:** `tests/collector/replication/read_error_test.cc`, whose cases all fail without the fix. They inject failing
`open`, `stat` and listings; only the testers' scripts inject failing page reads.

**Cost:** If a copy stays unreadable and no caught-up peers can replace it, its epoch gets status 503 until an operator
removes the file. [Bug 927](927-unreadable-replica-blocks-shard.md) narrows that. `SyncReply` has
a new field, which 0.5.0 ignores.

**Limits and rejected designs:** Stopping a whole catch-up at the unreadable epoch would have blocked every older epoch
too.
