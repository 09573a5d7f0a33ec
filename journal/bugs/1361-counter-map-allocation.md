# Bug 1361: a start with hundreds of ports fails to allocate a counter

- **Found by** an operator's trial of release 0.6.0: two of eleven starts with 203 ports ended with `cannot write a port counter map: Cannot allocate memory`.
- **How it showed:** `strace` of a start with 1,000 ports had 10 `BPF_MAP_UPDATE_ELEM` calls with `ENOMEM`, on a host with 100 GB free. Each succeeded when it was repeated.
- **Cause:** The maps are not preallocated, and the kernel allocates their elements without waiting. A per-CPU value of 768 bytes comes from pages that the per-CPU allocator has already populated, and a worker replenishes those. A loop of insertions outruns it.
- **Fix:** An insertion that fails with `ENOMEM` is repeated for up to 10 s. Preallocation would take 400 MB with 32 CPUs.
- **Test:** `ChangingPorts.HundredsOfPortsAreAddedWithoutAGap`, which meets the failure only in some runs.
