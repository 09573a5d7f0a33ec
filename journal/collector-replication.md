# Collector replication

## Problem

A record counts as saved after two of three acknowledgements, and must then survive a replica that
returns with an empty, old, torn or bit-flipped disk. The fault scenarios fail one collector 1.6 s
after another has returned, so a restarted replica has about that long to become useful.

## Design

Objects are immutable, so replicas reconcile sets. One routine serves catch-up, anti-entropy and
quorum reads: compare a digest per epoch, newest first, and exchange ids only where digests differ.

**Every start is treated as a possible wipe.** Nothing on a disk tells an intact directory from a
restored snapshot of it. We considered, and did not build, a counter of acknowledgements kept by the
peers, which would let an intact replica skip catch-up. The counter would have to reach a peer before
each acknowledgement, adding a round trip, and the peer that holds it is the one that is down in the
only case where it helps. The price of our choice: after a restart while another replica is down,
earlier epochs are unavailable until that replica returns. New epochs are not affected.
[handover.md](handover.md) later removed that price for orderly restarts.

## Bugs in the first version

We found these by rereading 03e5682. Each has a test in tests/collector/; six tests fail on that
version and pass after 6b6eb9d.

| Bug | Consequence | Fix |
|---|---|---|
| The start-up scan checked only record headers. | A valid header before unwritten content counted as a copy, and its digest matched the peers'. | Verify the content of everything that the index does not cover. |
| A repeated upload was acknowledged because its id was in the index. | A corrupt copy could be one of the two acknowledgements, after which the router deletes its own. | Verify once per process before acknowledging. |
| A timed-out fetch went to the first peer in index order again, and blocked the same fetch from the other. | A peer that listed an object and then stopped sending made reads fail beside a healthy peer. | After a timeout, that peer's requests no longer exclude the other's. |
| A replica did not reply to uploads for an epoch that awaited catch-up. | They filled the writer's window, so the open epoch could not be saved either. | The reply `DEFERRED` takes them out of the window. |
| The retention boundary was only in memory. | After a restart, catch-up fetched every deleted epoch again. | A marker file, written after the deletion so that a full disk cannot prevent it. |
| Content was not decoded before it was stored. | A malformed or mislabelled batch was saved. | Decode it and compare it with its id, or refuse it. |

A seventh finding was not measured: for each epoch that an empty replica fetched, its peer listed all
older epochs, which is quadratic over 21,600 epochs. 17b8139 bounds the list.

## Start-up time

The first version had one index per segment, a copy of the record headers, and decoded all of them to
compute the digests. Now each epoch has one index with a summary, and entries load on demand. CPU time
to open a store in tmpfs, three runs on a busy 2-core machine:

| Store | Index per segment | Summary per epoch |
|---|--:|--:|
| 1,440 epochs of 1,500 objects | 0.71 to 0.74 s | 0.11 to 0.14 s |
| 21,600 epochs of 20 objects | not run | 1.21 to 1.36 s |

The index also covers a prefix of a growing segment, so the stricter start-up scan reads only what was
appended in the last quarter of an epoch.

## Where ingest time goes

One profile of a replica that received 2.9 million records (`perf record`, same machine) had 0.23 s on
the event loop, process start included, 0.23 s on the writer thread and about 0.5 s in merge. OpenSSL
led the event loop. In the writer, 69% of the samples were the kernel allocating and clearing new
page-cache pages, and no other symbol had more than 4%. We had expected the three `write` calls per
record and the directory syncs of each commit to matter. They do not, so they stay as they are.

## Not solved

- Shards delete by size independently, so the oldest epochs can be missing from one shard while
  another still reports their coverage.
- A read error on a mapped file is a SIGBUS. Copying each object with `pread` would give an error
  code, but queries rely on touching only the columns that they need.
