# Bug 206: replaced collectors forgot that epochs had expired

**Found by:** the storage tester (a model).

**Symptom:** After each collector had been replaced in turn, a period with a fifth of its records stated 100% of the
flows.

**Cause:** The boundary was the second highest of three votes, and an empty replica voted for no expiry.

**Fix:** A replica adopts a boundary that two votes support as its own vote, and saves it in `first-retained-epoch/`. A
handover passes it on. After a restore into one replica, the others adopt its deletions if nobody holds an earlier
epoch.

**Test:** The three `ExpiryTest.Survives*` cases failed before the fix.
`BoundaryFromFastClocksOnAReturningReplicaHidesNothing` guards against the rejected design below.

**Cost:** It caused [bug 929](929-raised-limit-restores-nothing.md). One new marker file, which 0.5.0 ignores.

**Limits and rejected designs:** Adopting any one peer's saved boundary is simpler, but a replica that was down while
fast clocks were corrected would later hide correctly dated records. A shard whose three markers were all lost under
0.5.0 learns a boundary only at its next expiry.
