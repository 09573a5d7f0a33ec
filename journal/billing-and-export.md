# Billing totals and IPFIX export

## Where the totals live

A month must be billable with 15 days of flows, so totals need their own replicated home.

| Option | Outcome |
|---|---|
| etcd | Rejected on paper: collectors would need etcd credentials, and billing would stop without its quorum. |
| One permanent partition of the object store | The first plan. A wrong one: 43,200 objects per month and shard, without end, in a partition that every read lists whole. |
| One permanent partition per UTC day | Chosen. At most about 1,440 objects each, the size of an ordinary epoch, and replication, scrubbing and catch-up come free. |

Three replicas can compute the same epoch. Instead of electing a writer, totals name their inputs, and
replica *r* looks *r* epochs later. A stale write is then only a digest mismatch that the next pass fixes.

## Retroactive registration

The first idea was one digest of the whole prefix table per epoch. Adding any customer with a past date
would then have invalidated every customer's totals, including those that can no longer be recomputed.
Totals are keyed per customer by name and matched address ranges instead, so only customers whose
addresses really change are affected, and that case is refused for deleted epochs.

## Export without duplicates

A cursor (epoch, row number) cannot resume: rows have no defined order across replicas, and a revision
inserts rows. Waiting for a fixed settling time would silently drop what a cut-off router uploads later.
A per-epoch log of exported counters solves both with one subtraction, for 24 bytes per flow while the
epoch is open. It is written before the send, because a duplicate breaks billing and a hole of one
message does not.

## libfixbuf

The encoder was first written by hand because libfixbuf would have loaded GLib into every router. Once routers
had their own executable, commit a75d48c implemented the same encoder with libfixbuf 2.4.1. Its last message
was identical to ours, byte for byte. Three runs on a loaded 2-core machine, with g++ -O2 and 15% IPv6 flows:

| Encoder | CPU per flow, ns |
|---|--:|
| Ours | 8.8, 9.3, 9.2 |
| libfixbuf | 279, 213, 187 |

At the design target of 2.5 million flows per second, the export's one thread has 400 ns per flow to
receive, decode, log and send. libfixbuf alone would take 47% to 70% of that, so ours stays. Sorting the rows by IP version
would save libfixbuf some template switches, and was not tried.

## Receivers

nfcapd reported a sequence failure at each template refresh. RFC 7011 counts options records in the sequence
number, and so did we, but nfdump's `ipfix.c` counts only flow records. Counting as nfdump does would mislead
conforming receivers instead. The options record existed only because Akvorado drops flows without a sampling rate,
and its decoder also reads `samplingInterval` from a data record. So each record now has that field, in one byte, and
both ways of counting agree.

Akvorado also drops a flow if neither interface index has metadata, or if both are 0 (`outlet/core/enricher.go`). Its default
provider is SNMP, so no choice of indexes can satisfy it. `export --akvorado-config` prints a static provider. That
output was checked against Akvorado's source at commit 5d938cbd, but not against a running Akvorado.

A second reading followed each of our elements through its decoder, enricher and static provider, and found no
record that they would drop. It did find two defaults that the documentation had missed. Akvorado dates a flow by its
arrival, and it spreads datagrams over its outlets at random, so that an outlet can lack the templates. The decoder was
still not run, because its Go modules were not available and Debian does not package them.
