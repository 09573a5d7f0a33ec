# Claims, manifest format 2 and the chain of manifests

Standby ranges, flood isolation, partial fences and a streamed upload all change what a router claims and when an epoch is complete. Release 0.6.0
had no place for either. Ownership was spread over three classes, a manifest repeated its whole range table for each version, and completeness was
inferred from the order of uploads.

## Format 2

**One form in memory.** The decoder converts format 1 to the format 2 message, so readers, the router's recovery and the tests share one type. A separate
struct was the alternative. It would have copied twenty fields that no format changes. The price is that format 1 is slower to read than before,
also for readers that need no claims.

**Claims are joined over versions**, and cut so that two ranges of a context are equal or disjoint. The report used to do both for each revision on each
replica; the router now does it once. `bench/router/manifests/run`, with 5% of the contexts changed by each version, on a machine with a load of 40:

| Contexts | Versions | Bytes, format 1 | Bytes, format 2 | Decoding format 1 | Decoding format 2 | Writing format 2 |
|--:|--:|--:|--:|--:|--:|--:|
| 40 | 1 | 912 | 756 | 21 µs | 4 µs | 18 µs |
| 40 | 10 | 9,098 | 1,437 | 235 µs | 8 µs | 34 µs |
| 40 | 50 | 44,785 | 5,305 | 1,768 µs | 22 µs | 280 µs |
| 1,000 | 10 | 222,610 | 16,210 | 7,953 µs | 67 µs | 2,694 µs |
| 1,000 | 50 | 1,104,377 | 65,280 | 33,866 µs | 294 µs | 13,501 µs |

The time for format 1 includes its conversion. The benchmark's bounds are multiples of 1/64; arbitrary ones add up to 10 bytes per claim.

The measurement is now most of a manifest. I guessed that a full decoding was cheap enough for deciding whether an epoch is settled, but it took about
100 ms per call at the design target. A header message decodes a manifest of 26 kB in 7 µs instead of 40.

**A router that is upgraded before the collectors.** A collector of 0.6.0 saves format 2, but reports it as invalid, and may save billing totals with that
coverage. Holding manifests in the spool would lose epochs once the spool is full. The router therefore converts to format 1 until the handshakes show that every
collector reads format 2. It decides when it closes the checkpoint, because an id must never get another content. A collector that has been down since the
router's start keeps the router at format 1. With two of three collectors on 0.6.0 for four epochs, new routers missed no flow and every report was complete.

**Tunnel endpoints.** Merge needs the endpoints of a router that has no manifest, which is why every manifest had all of them.

| Option | Why not |
|---|---|
| Only the router's own | A dead tunnel router's outer packets would count twice. |
| An object that the controller writes | A counter would depend on the controller. |
| The router's own, and those of its records | Fails if both manifests are missing, as when a site loses power during its uploads. |

The last one plus 256 endpoints chosen by a hash was built. Up to 256 endpoints nothing changes. At 4,000 routers with ten addresses each, the lists take about
7 MB per epoch instead of 960 (computed). Translators are still listed in full: finding those that concern a record costs one prefix search per translator.

## The ledger

`ClaimLedger` replaces the periods and evicted ranges of the manifest builder, the recorder's inactive versions and deactivation times, and the sampler's
four copies of them. `Selection` no longer knows versions. It maps a position to one of several disjoint sets, and the sampler admits a flow by that claim's state.

A claim holds all ranges of a version. One object per context and range would make a deactivation walk thousands of them, and all change state together. The flat
`Claim` is produced for the checkpoint and the manifest.

The packet path executes 165.69 million instructions for 600,000 packets, against 165.85 million in 0.6.0 (callgrind). Timed runs varied between 20 and 33 million
packets per second for both, under a load of 50 to 450. The shedding benchmark prints the same bytes.

One behavior changed: a revoked claim no longer admits flows under the next hash key. It did so only because that version's number is one higher.

The large flow reserve, translation records and next-key records are not claims. They state nothing about coverage, so they stay rules of admission. The encoder
needs no claim yet either, because every slot is a record. Standby needs a state with version 0, listed last in `list_effective_claims` and skipped in `write_claims`; a grant is a
claim with an earlier `begin_us`. The slots without a grant must then be erased at the close and in the recovery, before the audit list is written.

## The chain

In 0.6.0, a manifest that reached the end of its epoch proved that those of earlier processes had arrived. That is false if the spool dropped one. The
simulation's profile `router-stops` loses such manifests, and its checker fails when the links are removed.

- **The chain's end is written by the spool's executor**, so a slow disk does not stall capture. A lost write is safe, because the file also names the open
  epoch: a process that recovers nothing abandons all epochs from that one to its start.
- **Abandoned epochs are repeated in every link.** Stating them once would need an exact search, and collectors probe only a sample of the later epochs.
- **An abandoned epoch whose named manifests are all saved counts as delivered.** A reboot within one epoch thus stays a `not_recording` gap, and does not block a bill.
- **A new chain is a loss only for epochs that need a later manifest.** A router's first start looks the same, and the unrecorded time is a gap anyway.
- **Port manifests have no link.** They are written before the recovered epochs are closed, so they have no position in the chain.

Seed 354 found a bug of mine. The chain is followed in the replica's own store, which held a manifest that the report's snapshot lacked. A router now counts as stopped only if
the snapshot has all of its local manifests. That seed and 450 new ones pass since then.

Merge's count against the previous epoch, `has_all_manifests` and `has_delivered_all` are deleted. An index is built once its epoch is settled and has a routing history, which is
about 1 s after the last arrival instead of 15 s. The timeouts stay, because a dead router states nothing: 1.5 s for merge, a quarter epoch for the index, ten epochs for a final report, and
30 s for billing. An epoch with a router that has just stopped now waits for them too.

The overlay step skips an epoch without batches, and a request's merge of one no longer opens the previous epoch.

## A dead site stated 100%

With 20 dead router processes, 10.6% of the flows were missing. The measured coverage was null, as it should be. But each dead router had an `expected_loss` of 0.001%, so
`expected_coverage` was almost 100%. The sample ends a flow at the first silent router. That was a core router, no listed pair has one, and the flow lost its weight. Such a flow now counts for a silent edge
router, and the figure is 91.3%. The truth is 89.4%; about 1% of all flows have both ends in the site, and no router samples them.

## A chain file that is missing, torn or stale

"A lost write is safe" was wrong. A router with a corrupt chain file began a new chain, whose first link named no predecessor. If it had restarted within an epoch, that epoch counted as
delivered, even if the earlier process's manifest was lost. A stale file did the same. The unrecorded time was still a `not_recording` gap, but that gap lets a bill close.

| Option | Result |
|---|---|
| The first epoch of every new chain is lost | Every first start and every upgrade would discard that epoch's claims and block a bill. |
| An abandoned epoch is always lost | So would every reboot, and a new chain abandons nothing. |
| The link states `last_unproven_epoch` if the router has evidence of a lost write | Chosen. |

The evidence is a newest file that is invalid or unreadable, which a failed write also leaves, or a stop record beyond the chain's end. The stop record moves to the
recovery directory while the data directory is unwritable. An upgrade from 0.6.0 has a stop record and no chain too, so a new chain after a manifest without a link relies on the upload order.

Two more faults of this kind are fixed. A link that passed over a saved manifest fell back to the inference from upload order, which cannot see a lost manifest; the epoch is now lost.
A router that could not list the directory numbered its files from 1, so the stale file won at the next start; numbers now begin at the incarnation.

`router-stops` now corrupts or removes the chain file at a fifth of its stops. With the old rule in the collectors, 78 of the seeds 1 to 480 fail; with the new one, none.

**Cost.** A router that stops while its disk is full has a permanent `no_manifest` gap from that epoch to its restart, even if it uploaded everything.

**What leaves no evidence.** A data directory that is replaced or restored between two processes of one epoch looks like a first start or a reboot. So does one in which no file can be created, after a reboot
or a second stop in one epoch. The earlier process's time is then a `not_recording` gap.
