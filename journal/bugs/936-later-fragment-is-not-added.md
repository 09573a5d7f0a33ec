# Bug 936: A later fragment was rarely not added

**Found by:** CI. `LiveSource.FragmentsWithoutPortsFromANeighborCountAsTheirDatagram/Unbatched` counted 820 instead of 1,120 bytes once,
under ASan and beside another test.

**Cause:** A later fragment was added to the first only while that was among the last 16 queued packets. The process defers records that are younger
than 10 ms, so two fragments can fall into separate reads. That this happened in the failed run is inferred; the new test shows the same loss in every run.

**Fix:** `FragmentJoiner` holds the fragments of a datagram until it is complete, 500 ms have passed or the epoch ends. The watermark waits for it.

**Test:** `LiveFragments.ADatagramWithoutPortsIsCompleteAlthoughItsFragmentsAreInSeparateReads`, which failed before the fix. The original test is unchanged.

**Cost and limits:** Up to 1,024 waiting datagrams, or about 0.4 MiB. Fragments that arrive in the epoch after their first one are not counted.
