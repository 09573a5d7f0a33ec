# Bug 1485: a transient routing loop is an `overflow` gap

- **How it shows:** In a ring of 20 IS-IS routers, one of eight new links and metric changes gave three neighboring routers gaps of 46 to 451 packets, without a refused flow and with a bound of 1. In that change alone, a kernel counted expired TTLs: 20, one for each flow.
- **Cause:** A looping packet passes a router with about 30 TTLs. Each needs a part, and a record has 24. The router cannot prove that the packets which it leaves out are repetitions.
- **Test:** `PartSplitterTest.APacketThatLoopsUntilItsTtlExpiresIsNoLoss` is expected to fail.
