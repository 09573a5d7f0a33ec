# Bug 987: after a restart of its receiver, a UDP export moved to a silent address

**Found by:** the clients tester (a model). It is a regression from the fix of [bug 963](963-export-first-address-and-start.md).

**Symptom:** The receiver's name had two addresses, and a firewall dropped the port on the second. After one restart of the receiver, every later epoch was lost and logged as exported.

**Cause:** Each session left a refusing address for the next one, and took silence for a receiver.

**Fix:** The export moves on only to a loopback address, and later sessions keep the loopback address that had the receiver. The error names the address that refused.

**Test:** `DoesNotLeaveARefusingAddressForASilentOne`, which failed with the fix disabled. `FindsTheReceiverAtEitherAddressOfAName` also checks the address for later sessions.

**Cost:** As in 0.5.0, a receiver on another host must listen on its name's first address, or be given by its address. The export retries meanwhile, and loses nothing.
