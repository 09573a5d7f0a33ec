# Review of the documented limits

By a reviewer (a model) who did not write the changes. It read the journal, the documents and parts of the code at `d8e4c7d`, and
built and ran nothing. The numbers are those of the list of known defects.

| Entry | Limit | Listed in | Attempt or proof | Verdict |
|--:|---|---|---|---|
| 8 | Varying TTLs lower a prefix bill | [Merge](../docs/merge.md#flows-whose-packets-differ-in-ttl), [README](../README.md#limits) | [Packet identities](packet-identities.md#what-cannot-be-proven) were built, and identical packets are proven undecidable. The proof does not cover different contexts or high rates, which were given up for firewalls and memory. | The bytes are stated as `unproven_bytes`. No fix is left. |
| 21 | The worst path stays below the plan under events | [Benchmark suite](../docs/benchmark-suite.md) | [Two series of measured attempts](worst-path-first.md#a-second-attempt-on-the-worst-path). None of the second was adopted. | Reports state the shortfall, so no answer is wrong. |
| 27 | A crash beside a dead replica blocks earlier epochs | [Collector](../docs/collector.md#restarts) | The [handover](handover.md) covers orderly restarts. After a crash, a replica cannot prove that its disk is current. | Status 503, with nothing lost or wrong. No fix is left. |
| 35 | A NAT router's outage lowers unrelated bills | [Merge](../docs/merge.md#address-translation) | [Four options](address-translation.md#absent-translation-records), of which one was built. There is no proof. | The bytes are stated as `unproven_bytes`. Exact addresses were not tried, and would count more packets [twice](bugs/3-new-address-during-outage.md). |
| 36 | Moved and delayed flows lose bytes | [Merge](../docs/merge.md#which-counters-are-added), [capture](../docs/internals/capture.md) | [Counter proofs](counter-proofs.md#which-proofs), with measurements, and [bug 940](bugs/940-delayed-packets-remove-flow.md) | The bytes are stated as `unproven_bytes`. |
| 36 | A full part pool drops packets | [Merge internals](../docs/internals/merge.md) | [The choice of parts](counter-proofs.md#where-to-split) was improved. | **Lost data, with a fix left to try** |
| 37 | Some bypasses leave no gap | [Live capture](../docs/live-capture.md#limits) | The comparison with the driver's counters was built. None was found for the remaining cases. | **A wrong answer, with fixes left to try** |
| 38 | Packets count twice outside the assumptions | [Guarantees](../docs/guarantees.md#assumptions) | None was found. [Counter proofs](counter-proofs.md#which-proofs) only derives the assumptions. | **A wrong answer, with fixes left to try for two causes** |
| 41 | Routers before 0.4 lose bytes in mixed epochs | [Compatibility](../docs/formats/compatibility.md) | [One rule](counter-proofs.md#what-is-still-lost) nearly halves the loss, by calculation. Two others can overcount. | Old records lack the TTLs that a proof needs. No fix is left. |
| 43 | Connection floods, open metrics and `CAP_PERFMON` | [Monitoring](../docs/monitoring.md), [security](../docs/security.md). The [API](../docs/api.md) states the connection limit, but not the delay. | The [accept loop](library-audit.md) was replaced. [Dropping the capability](operator-trials.md) failed (`68f66f8`). None for the metrics. | No answer is wrong, and no data is lost. |

## Fixes left to try

Four have been made since: [36](bugs/36-removed-parts.md), [37 for XDP](bugs/37-xdp-bypass.md), and 38 for [TTLs](bugs/38-raised-ttl.md) and [clocks](bugs/38-unknown-clock-error.md).

- **37, bridges:** A bridge's port could be counted on its members, or be stated as uncounted while a flowtable lists one.
