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

## Absent translation records

A translation record can be absent: the router's process is down, its upload is late, or its table is almost all translation records. The
router's clock can also date a packet in the next epoch, which merge does not read. Release 0.4.0 then counted the packet twice.

| Option | Verdict |
|---|---|
| Doubt the addresses of the previous epoch's translation records | Forgets them in an outage of two epochs. It also cannot tell which end changed, so it would doubt the servers. |
| Look up the router's last manifest | A revision would depend on an unbounded number of epochs. |
| Doubt every flow that may have passed the router | Lowers unrelated bills. |
| The router reports the changed end's addresses as up to 64 prefixes, and all routers repeat them in their manifests | Built |

Only the last was built; the others were rejected by reasoning. Merge states a matching transit record as `unproven_bytes`. The same step
handles a new tunnel, from the endpoints' own addresses in their manifests. `test_live_billing.py` kills the NAT router and checks the bill.
The time that this adds to a merge was not measured.

## What remains

- An address that the router first uses during its outage counts twice, unless one of the prefixes contains it.
- The controller does not plan for translation records.
