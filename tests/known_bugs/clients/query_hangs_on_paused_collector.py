#!/usr/bin/python3
"""`query` and `export` wait 600 s for a collector that is paused after its response has begun.

docs/internals/replication.md#failover states 5 s. The script waits 45 s for the exit with status 1.
The control kills the collector instead of pausing it.
"""

import signal
import subprocess
import time

from harness import PROGRAM, run_script, start_cluster, stop_process

TIMEOUT_SECONDS = 45


def shows_bug(is_control):
    with start_cluster(flows=5000, epoch_seconds=2, epochs=16) as cluster:
        cluster.sleep_until_epoch(cluster.first_epoch + 17)
        command = [
            PROGRAM,
            "query",
            "--format=jsonl",
            "--config",
            cluster.config_path,
            "--url",
            cluster.description["api_urls"][0],
        ]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        cluster.stack.callback(stop_process, process, signal.SIGKILL)
        process.stdout.read(1000)
        cluster.signal_node("collector:0", signal.SIGKILL if is_control else signal.SIGSTOP)
        start_seconds = time.monotonic()
        try:
            process.communicate(timeout=TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            print(
                f"expected status 1 after about 5 s; actual: still waiting after "
                f"{TIMEOUT_SECONDS} s"
            )
            return True
        finally:
            if not is_control:
                cluster.signal_node("collector:0", signal.SIGCONT)
        assert process.returncode == 1, "the whole response fitted into the socket buffers"
        print(f"status 1 after {time.monotonic() - start_seconds:.1f} s")
        return False


run_script(shows_bug)
