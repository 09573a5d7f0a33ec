# Bug 707: a slow name server blocked clients and ended the leader's term

**Found.** The code reviewer (a model) let a name server ignore one name, and silenced the first of two.

**Cause.** `HttpClient` called `getaddrinfo` outside every timeout, and node connections shared one resolver thread.

**Fix.** `HostLookup` runs one thread per name that is being resolved. Callers can abandon it, and use the last addresses after 0.1 s.

**Test.** `check_unanswered_lookup` in `tests/cli/test_network_faults.py`.

**Cost and limits.** The first lookup of a name can block its caller for 15 s. While a name server is slow, a changed address applies one connection later. The IPFIX export resolves its destination itself.
