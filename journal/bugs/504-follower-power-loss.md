# Bug 504: a power loss omitted a followed query's matches

- **Found by** the clients tester (a model).
- **How it showed:** A copy of a mounted ext4 image lacked all 2,402 printed rows, while the state listed them.
- **Cause:** The output was flushed but not synced before the state was synced.
- **Fix:** The follower syncs standard output before it replaces an epoch's log.
- **Test:** `test_followed_query_syncs_its_output_before_its_state` checks the order of the system calls with strace, and fails with 0.5.0.
- **Cost:** One `fsync` per epoch with changes.
