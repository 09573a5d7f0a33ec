# Bug 402: After a crash, a port was billed for packets that its queue dropped

**Found by:** the capture tester (a model). A port that delivered 107,000 bytes was billed about 520,000 if the next
process lacked the kernel's reading.

**Cause:** A recovered manifest had no `port_readings`, so collectors used the capture counters, as for release 0.4.0.
Those precede the output queue.

**Fix:** A router with live capture gives each port of a recovered epoch a reading with the captured ingress, no egress
and no counted time. A reading of the kernel with any counted time replaces it.

**Test:** `LiveManifestTest.ARecoveredEpochReplacesTheCapturedEgressOfAPort`, which fails with the fix disabled. The
original script passes with both kinds of loss.

**Cost and limits:** If the kernel's reading is lost too, the port's egress before the crash is not billed for that
epoch, which the bill counts as unmeasured. Manifests that 0.5.0 recovered look like those of 0.4.0, and stay as they are.
