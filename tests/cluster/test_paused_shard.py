"""A query's stream while the replica that serves another shard's rows is paused."""

import os
import signal
import subprocess
import threading
import time
from contextlib import ExitStack

from cluster_support import PROGRAM, wait_until
from collector_processes import CollectorProcesses
from collectors import EPOCH_SECONDS, measure_command
from verify_saved import ROUTER_LOADER

TABLE_COUNT = 8  # The rows of one shard then exceed all socket buffers.
RECORDS_PER_TABLE = 120_000
STREAM_TIMEOUT_SECONDS = 120


def test_stream_continues_on_another_replica_without_repeats(tmp_path):
    collectors = CollectorProcesses(tmp_path, 2)
    collectors.initialize_deployment("--collectors", ",".join(["127.0.0.1"] * 6))
    epoch = int(time.time()) // EPOCH_SECONDS - 10
    with ExitStack() as stack:
        process_ids = [stack.enter_context(collectors.run_replica(index)) for index in range(6)]
        for index in range(6):
            log_path = collectors.get_data_directory(index).with_suffix(".log")
            wait_until(lambda path=log_path: "caught up" in path.read_text())
        measure_command([ROUTER_LOADER, collectors.get_config_path(), 1, epoch, 0, 1, TABLE_COUNT])
        for process_id in process_ids:
            stack.callback(os.kill, process_id, signal.SIGCONT)

        period = ["--from", epoch * EPOCH_SECONDS, "--to", (epoch + 1) * EPOCH_SECONDS]
        options = [*collectors.get_client_options(0), *period, "--records", "--format=csv"]
        command = list(map(str, [PROGRAM, "query", *options]))
        query = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        timeout = threading.Timer(STREAM_TIMEOUT_SECONDS, query.kill)
        timeout.start()
        stack.callback(timeout.cancel)
        lines = [query.stdout.readline(), query.stdout.readline()]
        sender = wait_until(lambda: find_blocked_sender(collectors))
        os.kill(process_ids[sender], signal.SIGSTOP)
        lines += query.stdout.readlines()
        assert query.wait() == 0
    assert len(set(lines)) == len(lines) == 1 + TABLE_COUNT * RECORDS_PER_TABLE


def find_blocked_sender(collectors):
    """The replica of shard 1 whose API connection has more unsent bytes than a probe's response."""
    for index in range(3, 6):
        port = collectors.get_client_options(index)[-1].rpartition(":")[2]
        command = ["ss", "-Htn", "state", "established", f"sport = :{port}"]
        sockets = subprocess.check_output(command, text=True).splitlines()
        if any(int(socket.split()[1]) > 65536 for socket in sockets):
            return index
    return None
