# Bug 38: A packet counted twice if a router raised its TTL between two owners

**Found by:** the reviewer of the [documented limits](../documented-limits.md) (a model), by reading.

**Cause:** Merge took an equal or higher TTL at the later router as proof of another packet.

**Fix:** A router that forwards a packet in transit without lowering its TTL reports that, and the controllers pass it to all manifests. Merge then also requires `path_delay_ms` and the clock errors between the parts of different routers.

The review proposed a translation record with an unchanged key. That was rejected by reading: it removes every part with a lower TTL, which here includes the earlier routers' own.

**Test:** `LiveEvidence.ARouterReportsThatItRaisesTtlsOnlyInTransit` and `SampledMergeTest.CountsAPacketOnceWhoseTtlARouterRaisesBetweenTwoOwners`.

Both fail with the fix disabled.

**Cost:** With such a router, a flow that moves or alternates between routers has more `unproven_bytes` anywhere in the network, while the raises last ([994](994-raised-ttls-never-expire.md)), and merge examines every flow that continues from the previous epoch.
A raise outside the routers, in a loop or together with NAT remains an [assumption](../../docs/guarantees.md#assumptions).
