# Bug 952: a report is final before a fenced router's kept records arrive

- **Found by** the history checker that the core tester (a model) wrote, in one of three runs of 99 epochs with about 50 faults each. The other two passed.
- **How it showed:** A router was cut off for 14 epochs and fenced. Reports of four of those epochs were `is_final` with about 230 records, and later had about 320.
  They were not `is_complete`, and no check of a bill or a coverage figure failed.
- **Cause, by reading:** `is_final` does not await a fenced router. Since the fix of bug 102, its records are kept if the others cannot take over its whole share.
- **Fix:** None yet. It should await a fenced router whose batches are not refused.
- **Test:** None yet.

In the same run, a router's disk was wiped while one shard was cut off. The reports of four epochs then had a `no_manifest` gap, and a `record_count` below
the records that the other shard held (179 of 230). That understates, and was not examined further.
