# Bug 925: one fast collector moved a follower's start into the future

- **Found by** the operations tester (a model).
- **How it showed:** A follower that started on a collector two hours ahead printed nothing after the correction.
- **Cause:** The start was resolved by one collector's clock.
- **Fix:** If that differs from the local clock by over 10 s, the median of all clocks decides.
- **Test:** `test_follower_outvotes_a_fast_collector_clock`. Each failed with the earlier programs.
- **Rejected:** The lesser of two clocks would export the whole retention from a host whose clock is years behind.
- **Cost:** A follower whose clock differs by over 10 s asks every collector at its start.
