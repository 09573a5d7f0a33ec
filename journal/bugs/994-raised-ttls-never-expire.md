# Bug 994: One kept TTL halved other flows for as long as the router ran

**Found by:** the capture tester (a model). Epochs after one packet with a kept TTL, flows that alternated between two owners had half of their bytes. This was a regression of the fix of [38](38-raised-ttl.md).

**Cause:** Neither the router nor the controllers ever cleared `raises_ttls`.

**Fix:** The router clears it after a whole epoch without such a packet, and the controllers follow its latest report. It logs a warning when it sets the flag.

**Test:** `LiveEvidence.ARouterStopsReportingRaisedTtlsAfterAnEpochWithoutThem` and `EndpointDirectoryTest.ListsRaisedTtlsOnlyWhileTheRouterReportsThem`, which failed before the fix.

**Cost:** When raises resume, the other routers' manifests have the flag only from the router's next report on. Its own manifest has it at once.
