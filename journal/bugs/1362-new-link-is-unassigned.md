# Bug 1362: a new link gives an `unassigned` gap although no flow is lost

- **Found by** the test that adds a link under traffic to an IS-IS network.
- **How it showed:** The path over the new link was fully covered in the direction with traffic, and had the coverage 0 in the idle direction.
- **Cause:** A router holds a new context as standby from its first packet, so the version that names it can grant it from the epoch's start. A context without any packet was never held, so its claim began when the version arrived, after the route.
- **Fix:** A version's new contexts are held before it is applied, like those that a packet adds.
- **Test:** `RouterTest.AVersionGrantsANewContextThatHasHadNoPacket`.
