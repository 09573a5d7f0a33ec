# Bug 1360: a port customer is billed another one's bytes

- **Found by** the test that adds ports under traffic, with the customers and ports `p0` to `p29` on router 0.
- **How it showed:** 8 of 30 bills were wrong, with full coverage. `p20` had the bytes of `p27`, `p21` those of `p26`, and so on. The kernel's counters were right.
- **Cause:** An account's key is XXH3 of the customer's name with seed 1, plus XXH3 of the port's name with the router's id as the seed. For up to 3 bytes, XXH3 combines the input with the seed by one exclusive or, so `p20` with seed 1 equals `p27` with seed 0. The two sums had the same terms. Totals are stored by key, and the reader took the last entry.
- **Fix:** Each entry of the port totals also has an unseeded hash of the customer's name. Keys are a released format, so they stay. Earlier totals list the accounts in their order of registration, which tells equal keys apart; if one of the entries is absent, the epoch is missing for both. Closed periods keep their saved bills.
- **Test:** `BillingTest.PortCustomersWithSimilarShortNamesGetTheirOwnBytes` and `PortTotalsTest.EqualKeysWithoutACheckFollowTheOrderOfRegistration`.
