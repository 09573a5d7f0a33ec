"""A client must leave a collector that is silent for 5 s once the response has begun
(docs/internals/replication.md, Failover), and exit with status 1 (docs/api.md).

The collector gets SIGSTOP after the first row. --control sends SIGKILL instead.
"""

import signal
import subprocess
import time

from harness import IS_CONTROL, PROGRAM, run_check

EXIT_TIMEOUT_SECONDS = 45


def has_bug(cluster):
    cluster.create(
        "--ideal", "--packets-per-flow", 1, router_count=3, flow_count=5000, epoch_count=8
    )
    cluster.record_scenario()
    command = [PROGRAM, "query", "--format", "jsonl", *cluster.get_client_options(0)]
    client = cluster.processes["client"] = subprocess.Popen(command, stdout=subprocess.PIPE)
    assert client.stdout.readline(), "the query printed no row"
    cluster.processes["collector-0"].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    start_time = time.monotonic()
    print("expected: status 1 within about 5 s")
    try:
        client.communicate(timeout=EXIT_TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        print(f"actual: still running after {EXIT_TIMEOUT_SECONDS} s, without a message")
        return True
    print(f"actual: status {client.returncode} after {time.monotonic() - start_time:.1f} s")
    assert client.returncode == 1, "the whole response was buffered before the signal"
    return False


run_check(has_bug)
