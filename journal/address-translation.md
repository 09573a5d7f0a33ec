# Address translation at a transit router

## Problem

After NAT, a packet has another key and another hash. An earlier router could own the first hash and a later one the
second, so the packet was counted twice, or neither did and it was missing. Reports showed an `address_rewrite` gap, but
totals and the bill of the untranslated address were too high.

## Options

| Option | Verdict |
|---|---|
| Treat the router as an exit and a new ingress | Both keys are complete, but every total doubles. |
| Announce the translated addresses to all routers, like tunnel endpoints | In the return direction those are all private addresses, which also carry untranslated traffic. |
| Name the affected addresses in the manifest | The same, and a manifest may never arrive although later routers' batches did. |
| End the original flow at the router, and save a record of the new key that removes later routers' parts in merge | Built |

The last option needs no new object or format, and a translation record survives a crash like any other. It costs the router
one record for each translated flow, because it does not know which hashes the later routers own.

A translation record removes only parts whose TTL is not higher than its own. Otherwise a second router that reverts the
translation would remove the original flow too.

## What remains

- A translation record can be absent: the router's process is down, its upload is late, or its table is almost all translation records.
- Merge does not read the next epoch. If a flow's first packet is translated just after a boundary, and a later router's clock
  stamps it before that boundary, the packet counts under both keys. The window is the actual offset between the two clocks.
- The controller does not plan for translation records.
