# Bug 709: servers and clients used only the first address of a name

**Found.** The code reviewer (a model) mapped the collectors' names to 127.0.1.1, and gave them an IPv6 address that discards packets.

**Cause.** Listeners bound the first result of the lookup, and one timeout covered all of a client's attempts.

**Fix.** Listeners bind every local address of the name, and all interfaces for 127.0.1.1 or the host's own name on a loopback address. A client gives each address its own timeout, and tries the last working one first. Binding all interfaces for every name was rejected, because metrics need no token.

**Test.** `check_name_on_loopback`, `check_server_with_two_addresses` and `check_first_address_that_discards_packets` in `tests/cli/test_network_faults.py`.

**Cost and limits.** A metrics address with such a name is now reachable from the network.
