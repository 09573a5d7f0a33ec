# Bug 936: a later fragment is rarely not added (open)

Found by CI. `LiveSource.FragmentsWithoutPortsFromANeighborCountAsTheirDatagram/Unbatched` counted 820 instead of 1,120 bytes once,
under ASan and beside another test. The same program then passed 30 repetitions of both variants on an idle machine.

The cause is not established. `PacketQueue::extend_first_fragment`, which is as in 0.5.0, finds the first fragment only while it is still
queued, so fragments that reach the queue in separate reads would give this result. The test is unchanged.
