# A core router's work on claims

## Problem

With one shard of the next target ([run 8](full-size.md#the-next-target)), 90% of the routers were saved after 2.5 s and the last one after 11.9 s. It was a core router
with a small table. I expected the largest tables, or the credits, to be the tail. A profile showed instead that each core router used half a core on a saturated host, and almost none of it for packets.

Such a router has 4,100 contexts, 24 versions per epoch and 55,000 claims in its manifest. One of them spent 29 CPU seconds of an epoch like this:

| Work | CPU seconds | Repeated for |
|---|--:|---|
| Normalizing and encoding all claims for the checkpoint | 13.0 | Each version, eviction, drop and newly seen context |
| Uniting all versions' ranges to find the moved ones | 4.5 | Each attempt to evict, up to 240 per epoch |
| The same for the sampler's selection | 3.8 | Each eviction of ranges or standby entries |
| Encoding the assignment for the checkpoint | 3.0 | As in the first row |

All of it runs on the thread that reads packets and answers the replicas' credits. On a live router it would also fill the capture rings.

## Options

| Option | Outcome |
|---|---|
| Write the checkpoint less often | Rejected on paper: a withdrawal must be saved before its records are erased. |
| Keep the normal form incrementally, by context | Rejected on paper: an eviction touches most contexts, and encoding alone is linear in the claims. |
| A flat container instead of the map of ranges | Not built. It would save a constant factor, and the work would still be versions times contexts. |
| **Serialize the claims once per version, and list evictions beside them** | Chosen. Protocol Buffers merge concatenated messages, so the file is still one rename. Recovery applies the evictions. |
| **Keep what each version loses to the next** | Chosen. A union over versions is the newest one plus those differences. |

The two changes were not timed by themselves, and no later run repeated run 8. With eight shards, the routers used 16,400 CPU seconds after them; run 7, before them, lost that figure with its missing results.
The first mutation of the new model test survived because the mutant was equivalent, which showed that a flag in `unite_admitting_ranges` was needless.

## One TLS record per tick

Core routers were still the last to be saved at the design target, 2 to 4 s after the 90%, with tables no larger than the others'. When a tick takes longer than its interval, the next one is due at once, and the event loop
runs one handler per connection between them. Each handler writes one TLS record of 16 KiB. A test with slow ticks needed 130 of them for 2 MiB.

| Option | Outcome |
|---|---|
| Pause after a long tick | Rejected: it would idle a router that is behind. |
| Write synchronously until the socket is full | Rejected: Asio's TLS stream loses bytes that it has encrypted when the write would block. |
| A thread for the router's connections | Not built. Replies would still wait for the ticks. |
| **Run the ready handlers before a tick, for at most a quarter of the last tick's time** | Chosen. It never waits. The same test takes 0.4 s instead of 13.8. |

## What remains

Each version still costs one encoding of all claims, and each eviction one copy of the newest version's ranges. A saturated router still needs one tick for each of the upload's round trips.
