# Bug 955: metrics on the host's own name listened on all interfaces

- **Found by** a reviewer (a model), by reading. No release had it.
- **How it showed:** With a name that resolves to 127.0.1.1 in `--metrics-address`, other hosts could read the metrics, which need no token.
- **Cause:** The fix of [709](709-first-address-only.md) applied to every listener.
- **Fix:** Only listeners with TLS, which authenticate their clients, widen a loopback name to all interfaces.
- **Test:** `check_metrics_stay_on_loopback` in `tests/cli/test_network_faults.py`. It failed on the program without the fix.

**Cost:** none.
