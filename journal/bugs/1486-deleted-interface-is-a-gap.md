# Bug 1486: deleting an interface gives a `capture_drop` gap

- **Found by** `ip link del` of a port with traffic, on a running router.
- **How it showed:** A gap of about 0.1 s without a packet, which lowers the epoch's bound to 0. In a loop that reads all the time, 14 checks failed for 16 deletions.
- **Cause:** The kernel first announces that the interface is down. The scan for that waits for the kernel's lock, and then lacks the interface. The announcement of the deletion followed, and counted as a second interface with the same index, which may have had no filter. The tests had deleted interfaces only between two reads.
- **Fix:** Only a second announcement counts so, or one after a filter's removal that no check has followed.
- **Test:** `ChangingPorts.AnInterfaceThatIsDeletedDuringAScanIsNoGap`.
