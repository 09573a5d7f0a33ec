# Bug 410: Fragments counted too often

**Found by:** the capture tester (a model), in three cases.

| Case | Cause | Fix |
|---|---|---|
| GRE in a loop: 27,000 instead of 6,060 bytes | The later fragments of all passes were added to one first fragment. | Fragments are joined only if their TTLs are equal ([936](936-later-fragment-is-not-added.md)). |
| Source and destination NAT at the ingress: 468,000 instead of 303,000 | A departure matched only if one end was unchanged, and an ingress ignored an unmatched one. | An equal UDP length or TCP number is enough. Any router that has translated saves a translation record for an unmatched departure, and reports `address_rewrite`. |
| Reassembly that enlarges the first fragment: 728,160 instead of 456,000 | The ingress recorded the later fragments as they arrived, and the next routers the enlarged first one. | The router ends the packet's path and saves a translation record. |

**Test:** one case of `LiveFragments` for each. All failed before the fix. The batched variant of the first then showed that the matcher gave the waiting
fragments of other passes the TTL of the departure, which is fixed too.

**Cost:** An enlarged flow has no next router, and what later routers record of its other packets is not counted.
