# Bug 941: `br_netfilter` makes outside fragments inner ones

- **Found by** the connectors tester (a model).
- **How it showed:** With a connection tracking rule, a bridge port lost 38% to 48% of a prefix bill.
- **Cause:** The bridge reassembles the datagram before the capture sees it, and the router fragments it again. The flow then has the fault of [bug 34](34-inner-fragmentation.md).
- **Fix:** None. This bug is open with bug 34, whose file has the attempt.
- **Test:** `tests/known_bugs/capture/bridge_reassembly_loses_fragments.py` is expected to fail.
- **Cost:** None, because nothing was changed.
