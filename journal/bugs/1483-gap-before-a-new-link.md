# Bug 1483: a new link gives an `unassigned` gap in the epoch before it comes up

- **Found by** adding links to a ring of ten IS-IS routers, 0.05 s after an epoch's start.
- **How it showed:** The preceding epoch had a bound of 0, although every packet was recorded.
- **Cause:** New routes count from the feed's time error before their event, which is 12 s by default. So one new link in five has paths in an epoch that closed before any version could name their contexts.
- **Fix:** A report omits a link that came up after its epoch if both ends observed all their traffic, and had neither a packet nor a claim on it.
- **Test:** `NewLinkTest`.
