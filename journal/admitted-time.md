# One rule for time

## Problem

Release 0.6.0 dated data with the system clock, and several mechanisms guessed afterwards which dates had been wrong: a detector with an arrival log,
lists of misdated records, a spool directory for misdated files, a clock check in billing, and a choice between two recordings of an epoch.
[111](bugs/111-clock-step-deletes-spool.md) and [311](bugs/311-clock-step-overwrites-totals.md) show why no such guess can work: a wrong step back
and the correction of a step forward leave the same objects.

## Decision

A node dates data only with [admitted time](../docs/clocks.md), which is `CLOCK_BOOTTIME` plus an origin in its data directory, and never goes back.
The runtime returns that time to every state machine, so no signature changed, and timeouts became monotonic with it.

| Event | Admitted time |
|---|---|
| A step within 1 s and two clock errors | Follows it. A step back is slewed at 1/12. |
| A larger step | Ignores it. The stated error starts at the time daemon's and grows by 15 µs/s, and merge honors it. |
| A step forward on two collectors | Follows it once it has lasted as long as it is large. |
| A boot, or a new data directory | Waits for two collectors, and takes their time if the node's clock differs. |
| `reset-clock` | The only way back. |

Peers of 0.6.0 state their system clock. They count as agreeing only at a node's first admission, so the first upgraded collector starts.

## Options

Only the chosen rule was built. The others failed on paper.

| Option | Why not |
|---|---|
| Stop recording after a large step, as the design review proposed | One bad time source would stop all routers, although `CLOCK_BOOTTIME` is still right to 1.3 s per day. |
| Collectors vote with their system clocks | One time source moves all three, and a step forward cannot be undone. |
| Never admit a large step | Collectors that boot together with a slow hardware clock would stay behind until an operator acts. |
| One collector's agreement | One host with a wrong clock would admit others. |
| Separate types for monotonic and admitted time | Every state machine's signatures would change, and a time that never goes back serves both uses. |
| No API before admission | The status is how an operator finds the cause. |

## Checks

The simulation's profiles `clock-steps` and `storage` check that no node's time decreases, and that each admitted time is an agreed one. The injected bugs
`kSystemClockTime` and `kTrustedBootClock` fail them. The history check's scenario `clock-steps.toml` now runs with the oracle, without its exceptions for wrong clocks.

Seeds found two understated errors:

- The error after a step began at zero, although the daemon had known of one (seed 52).
- While a clock slewed, the monitor stated the error of the later of two ticks, which is the smaller. Merge then counted a packet twice. It now states the larger.

The end-to-end tests found that the runtime left a signal wait pending after a first run of its event loop, and that a replica which computed its
shared state in its constructor used a time that was not yet admitted.

## Cost

- A node that has booted records nothing until two collectors answer.
- One small file is synced per epoch.
- If two collectors boot with the same clock that is ahead, that time is admitted. Its correction takes `reset-clock` on every node, and a node that the operator misses keeps its future epochs.

## 2,000 routers that start together

On one busy machine, no router was admitted for three minutes. Each asked every collector ten times per second, so a collector got 20,000 requests per second, answered after more than two
seconds, and its votes were discarded as too slow. The interval now doubles up to a second, and the same start took 40 s, mostly for TLS handshakes. One outstanding request per collector would adapt better, but
needs a timeout for lost ones, which is the same doubling.

That run also closed thousands of live connections as silent. The check took its time when it was queued, and its segment count when it ran, so a stall of 3 s looked like 8 s of silence.
