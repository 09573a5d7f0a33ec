# Operator trials

Release 0.2.0 shipped systemd units, alerts and an export fault path that had never run. Each of the
three failed in its first trial.

## The package under systemd

The trial used a debootstrap root of Debian 12 with its own kernel (6.1.176) and systemd 252, in QEMU with
one emulated core. It had FRR, chrony and two routers, one of them in a network namespace through a unit
drop-in. It followed docs/deployment.md with 20 s epochs and all roles on one host. It is not automated;
`scripts/install-packages trial` installs its tools.

| Finding | Change |
|---|---|
| No router started: the verifier refused the capture program with `CAP_BPF` and `CAP_NET_ADMIN`. The tests run on a newer kernel, which accepts it. | The unit adds `CAP_PERFMON`, and the error message names it. |
| `%I` turned the name `fra-1` into `fra/1`. | `%i` |
| Installing the package started Debian's own etcd on port 2379. | The manual says to mask it. |
| `sudo -u flowstitch flowstitch init` could not read its input in root's home, and the export failed without `--destination`. | The manual states both. |

`CAP_PERFMON` is a broad capability, so we first tried to satisfy the verifier (commit 68f66f8):

| Step | The verifier's next answer |
|---|---|
| The released program | "attempt to corrupt spilled pointer on stack" |
| Store the record in 8-byte words | "R3 min value is negative", probably on a speculative path |
| Also bound the size with a mask | "tried to add from different maps, paths or scalars" |
| Also load both protocol bytes | None. The load was interrupted after 27 minutes; the cause is unknown. |

With `CAP_PERFMON` the released program loads at once. Linux 5.11 remains untested.

Two or three etcd members overloaded the emulated core, and a controller's term lasted 2 to 4 s. Both
routers had been fenced while they could not start, and stayed fenced for the 5 minutes that we watched
after their return: each new term adopts and extends the fences. The reports stated that loss.

In a new deployment with one controller and one etcd member, all six units worked with their sandboxing
options. 50 pings gave two flows of 50 packets and 4,200 bytes, in the query and in nfcapd's totals.

## Alerts

`tests/cluster/test_alerts.py` gives promtool the series of a running cluster and changes their values.
All named metrics were exported. Two of its 24 cases failed with the released rules:

- `max` and `min` over the collectors let one with an outdated report suppress `CoverageLow` and
  `RoutingHistoryIncomplete`. They now use the newest report.
- `increase` missed corruption that a replica finds before its first scrape. The alert now lasts until
  a restart.

promtool objects to the suffix of `flowstitch_feed_event_count`. The name is released, so it stays.

## IPFIX export under collector faults

The test relays the exporter's messages to nfcapd, so it can hold the exporter in the middle of an epoch
of 150,000 flows, and no datagram is dropped. After SIGKILL the export resumed from another collector.
After SIGSTOP it did not finish within the test's 90 s: the client stopped probing at the first byte,
which left its read timeout of 600 s. A query cannot resume and still waits. `--follow` now keeps probing;
the whole test takes 12 s, and nfdump's flows, packets and bytes equal the query's.

## Test packages

`scripts/install-packages` installs with `SYSTEMD_OFFLINE=1` and then disables the new units. In the
virtual machine, frr, nfdump and prometheus ended disabled and inactive. DuckDB comes from its npm
package, which has the engine but no `duckdb` command.

## Fuzzers

`tests/fuzz/run 60` on two shared cores found nothing.

| Fuzzer | assignment | batch | capture | object_file | packet |
|---|--:|--:|--:|--:|--:|
| Inputs | 2,827,925 | 887,734 | 26,087 | 1,910,225 | 2,482,499 |

## The package of release 0.5.0 under systemd

The tutorial's installation, units, query and bill ran on Debian's kernel in QEMU, with one router, two named ports, `--trust-clock` and no feed.
Of four bursts of 100,000 bytes, two passed while the router's unit was stopped, and one right after a SIGKILL. The port bill had all 400,000
bytes, so `run-flowstitch.mount` keeps the counters. `apt remove` stopped all units and removed the counters and the mount.

`matrix --ports` showed only 300,000 bytes. It skipped an epoch in which no router had a process, and it took a port's completeness from
the process instead of the counter. It now uses the port's own counter for both, as bills do.

## The package of release 0.6.0 under systemd

One trial ran the programs of `e7027b7` on Debian 12's kernel and systemd in QEMU, with eight emulated cores. It had three collectors, controllers and etcd members, two routers, a file export,
`--trust-clock` and no feed. It began with 0.5.0's programs and units, installed the new package, and restarted one unit at a time. Every step passed.

- After the upgrade, the bound was 1, and both bills had the 100,000 bytes sent.
- Of four such bursts, one passed while a router's unit was stopped, and one right after a SIGKILL. The port bill had all 400,000 bytes. The prefix bill had 300,000, with a bound of 0.
- After `revoke operator` and `publish`, each etcd member restarted once through its launcher, and no other unit did. etcd refused the former key, and accepted the new one.
- All units stopped with success. Removing the package kept the configuration, and removed the port counters.
