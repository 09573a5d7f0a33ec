"""A collector must hand over and end within 10 s of SIGTERM, so that it can restart while another
replica is down.

One `flowstitch query` writes to a pipe that nobody reads, as with `| less`. --control has no such
query.
"""

import signal
import subprocess
import time

from harness import IS_CONTROL, PROGRAM, run_check, run_program

EXIT_TIMEOUT_SECONDS = 45


def has_bug(cluster):
    cluster.create(
        "--ideal", "--packets-per-flow", 1, router_count=3, flow_count=5000, epoch_count=8
    )
    cluster.record_scenario()
    cluster.stop_collectors([2])
    if not IS_CONTROL:
        command = [PROGRAM, "query", "--format", "jsonl", *cluster.get_client_options(0)]
        client = cluster.processes["client"] = subprocess.Popen(command, stdout=subprocess.PIPE)
        assert client.stdout.readline(), "the query printed no row"
        time.sleep(2)
    collector = cluster.processes["collector-0"]
    collector.send_signal(signal.SIGTERM)
    start_time = time.monotonic()
    try:
        collector.wait(EXIT_TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        print(f"exit: expected within 10 s, actual none within {EXIT_TIMEOUT_SECONDS} s")
        restart = subprocess.run(collector.args, capture_output=True, text=True, timeout=60)
        print("a new process:", restart.stderr.strip())
        query = run_program("query", "--total", "--config", cluster.config_path, check=False)
        print(f"a query of any collector exits with {query.returncode}:", query.stderr.strip())
        return True
    print(f"exit: expected within 10 s, actual after {time.monotonic() - start_time:.1f} s")
    return False


run_check(has_bug)
