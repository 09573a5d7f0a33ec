"""Moves the feed from a host whose clock is an hour ahead to a new host."""

import json
import subprocess
import time
from contextlib import ExitStack, contextmanager

from cluster_support import PROGRAM, wait_until
from collector_processes import CollectorProcesses
from collectors import run_process

HOUR_US = 3_600_000_000


@contextmanager
def run_feed(collectors, clock_offset_us, weight):
    """Runs a feed with an empty data directory. Its only link has `weight`, as does its counter."""
    directory = collectors.directory / f"feed-{weight}"
    command = [PROGRAM, "testbed-node", "feed", f"--clock-offset-us={clock_offset_us}"]
    command += ["--config", collectors.get_config_path(), "--data-directory", directory]
    state = {
        "kind": "state",
        "time_us": time.time_ns() // 1000,
        "event_count": weight,
        "links": [{"source": "r0", "target": "r1", "weight": weight}],
    }
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as process:
        try:
            print(json.dumps(state), file=process.stdin, flush=True)
            yield
        finally:
            process.terminate()


def wait_for_event_count(collectors, event_count):
    def has_version():
        status = json.loads(collectors.try_client("status", "--format=json") or "{}")
        versions = (status.get("controller") or {}).get("versions")
        return versions and versions[-1]["link_event_count"] == event_count

    wait_until(has_version, 60, poll_seconds=0.2)


def test_controller_follows_a_new_feed_with_an_earlier_clock(tmp_path):
    collectors = CollectorProcesses(tmp_path, router_count=2)
    collectors.initialize_deployment("--epoch-seconds=4", "--controllers=127.0.0.1")
    config_path = collectors.get_config_path()
    etcd_option = f"--config-file={config_path.parent}/nodes/etcd-0/etcd.yaml"
    commands = {
        "etcd": ["env", f"--chdir={tmp_path}", "etcd", etcd_option],
        "controller": [
            PROGRAM,
            "controller",
            "--index=0",
            "--config",
            config_path,
            f"--data-directory={tmp_path}/controller",
        ],
    }
    with ExitStack() as stack:
        for name, command in commands.items():
            stack.enter_context(run_process(command, tmp_path / f"{name}.log"))
        for index in range(3):
            stack.enter_context(collectors.run_replica(index))
        with run_feed(collectors, HOUR_US, weight=7):
            wait_for_event_count(collectors, 7)
            wait_until(lambda: "60.0 min ahead" in collectors.try_client("status"), 60)
        with run_feed(collectors, 0, weight=3):
            wait_for_event_count(collectors, 3)
            wait_until(lambda: "ahead" not in collectors.try_client("status"), 60)
