# 1260: a discard's key is displaced from the packet history

`LiveSource.ReportsARemovedFilterAfterADiscardOfTheSameFlow` failed once: it read a translation record for a packet that nothing had translated. It then passed 960 repetitions.

`PacketHistory` keeps four hashes per discard in a direct-mapped table. A departure that finds only one end of its key counts as translated, which can only lower a count. Two writers could remove the
whole key and leave its ends: the discard's own buffer hash, for 63 of a million buffer tags, and the kernel's link-local packets, whose addresses are random in a test.

The buffer hash is now written first, and link-local packets are not stored. Each has a test that failed before. That one of them caused the failed run is inferred from the record's hops, and was not reproduced.
