"""Starts a cluster with one live router, a, at the end of the line a-b-c-d.

All nodes share an empty network namespace. The kernel forwards packets between veth pairs: from
`input` to `output` (external) or `to-b`, and without capture from `plain-in` to `plain-out`.
"""

import json
import os
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any
from urllib.request import ProxyHandler, build_opener

BUILD_DIRECTORY = Path(__file__).resolve().parents[3] / "build"
PROGRAM = os.environ.get("FLOWSTITCH", BUILD_DIRECTORY / "flowstitch")
CONFIG_OPTION = "--config=deployment/deployment.toml"
RECORD_BUDGET = 150_000
PACKET_BYTES = 64
WAIT_TIMEOUT_SECONDS = 60
METRICS_ADDRESS = "127.0.0.1:9900"
INPUT_MAC_ADDRESS = "02:00:00:00:00:01"


@dataclass
class Cluster:
    router: subprocess.Popen[bytes]
    collectors: list[subprocess.Popen[bytes]]

    def signal_collectors(self, signal_number: int) -> None:
        for collector in self.collectors:
            collector.send_signal(signal_number)


def create_network(queue_count: int = 1) -> None:
    if subprocess.check_output(["ip", "link", "show", "up"]):
        raise SystemExit("the network namespace is in use; start the benchmark's run script")
    for setting in ("ipv4/ip_forward", "ipv6/conf/all/forwarding"):
        Path("/proc/sys/net", setting).write_text("1")
    commands = ["link set lo up", "route add blackhole 172.16.4.0/24"]
    for name, peer in [("input", "source"), ("plain-in", "plain-source")]:
        queues = f"numtxqueues {queue_count} numrxqueues {queue_count}"
        commands += [
            f"link add {name} up address {INPUT_MAC_ADDRESS} {queues}"
            f" type veth peer name {peer} {queues}",
            f"link set dev {peer} up",
        ]
    for index, name in [(0, "plain-out"), (2, "output"), (3, "to-b")]:
        commands += [
            f"link add {name} up type veth peer name sink{index}",
            f"link set dev sink{index} up",
            # No interface has this MAC address, so the sink discards the packets.
            f"neighbor add fe80::2 lladdr 02:00:00:00:00:02 dev {name}",
            f"route add 2001:db8:{index}::/48 via fe80::2 dev {name}",
            f"route add 172.16.{index}.0/24 via inet6 fe80::2 dev {name}",
        ]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def run_flowstitch(*arguments: str) -> str:
    return subprocess.check_output([PROGRAM, *arguments], text=True, stderr=subprocess.PIPE)


def start_process(cleanup: ExitStack, name: str, *command: str) -> subprocess.Popen[bytes]:
    with open(f"{name}.log", "wb") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log, process_group=0)
    cleanup.callback(stop_process, process)
    return process


def stop_process(process: subprocess.Popen[bytes]) -> None:
    if process.poll() is not None:
        return
    process.terminate()
    with suppress(subprocess.TimeoutExpired):
        process.wait(timeout=1)
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)  # Includes its children.
    process.wait()


def start_cluster(
    cleanup: ExitStack, epoch_seconds: int, keeps_controller: bool = False, has_ports: bool = False
) -> Cluster:
    """Return once the router records."""

    def start_node(name: str, *arguments: str) -> subprocess.Popen[bytes]:
        options = [CONFIG_OPTION, f"--data-directory={name}"]
        return start_process(cleanup, name, str(PROGRAM), *arguments, *options)

    Path("links.csv").write_text("source,target,weight\na,b,1\nb,c,1\nc,d,1\n")
    Path("demands.csv").write_text("source,target,flows\na,a,1000\na,d,400000\n")
    port = "customer" if has_ports else ""
    rows = ["interface,neighbor,port", f"*put,external,{port}", "to-b,b,", "*,ignore,"]
    Path("interfaces.csv").write_text("\n".join(rows))
    run_flowstitch(
        "init",
        "--output=deployment",
        "--topology=links.csv",
        "--demands=demands.csv",
        "--controllers=127.0.0.1",
        f"--budget={RECORD_BUDGET}",
        f"--epoch-seconds={epoch_seconds}",
    )
    start_process(cleanup, "etcd", "etcd", "--config-file=deployment/nodes/etcd-0/etcd.yaml")
    collectors = [
        start_node(f"collector-{index}", "collector", f"--index={index}") for index in range(3)
    ]
    controller = start_node("controller", "controller", "--index=0")
    events_path = Path("events.jsonl")
    options = ["--interfaces=interfaces.csv", "--trust-clock", f"--event-log={events_path}"]
    memory_directory = cleanup.enter_context(TemporaryDirectory(dir="/dev/shm"))
    options += [f"--memory-directory={memory_directory}", f"--metrics-address={METRICS_ADDRESS}"]
    if has_ports:
        pin_directory = cleanup.enter_context(TemporaryDirectory())
        subprocess.run(["mount", "-t", "bpf", "bpf", pin_directory], check=True)
        cleanup.callback(subprocess.call, ["umount", pin_directory])
        cleanup.callback(run_flowstitch, "router", "--remove-port-counters", pin_directory)
        options.append(f"--pin-directory={pin_directory}")
    router = start_node("router", "router", "--name=a", *options)
    wait_until(lambda: events_path.exists() and "recording" in events_path.read_text(), "recording")
    if not keeps_controller:
        controller.kill()  # It would narrow the router's ranges until the flows fit.
    return Cluster(router, collectors)


def wait_until(is_done: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    while not is_done():
        if time.monotonic() > deadline:
            log = Path("router.log").read_text()
            raise SystemExit(f"no {description} in {WAIT_TIMEOUT_SECONDS} s; router log:\n{log}")
        time.sleep(0.2)


def fetch_report(epoch: int) -> dict[str, Any]:
    """Return an empty report if none is published yet."""
    try:
        output = run_flowstitch("coverage", CONFIG_OPTION, f"--epoch={epoch}", "--format=json")
    except subprocess.CalledProcessError:
        return {}
    return dict(json.loads(output))


def fetch_router_metrics() -> dict[str, float]:
    with build_opener(ProxyHandler({})).open(f"http://{METRICS_ADDRESS}/metrics") as response:
        lines = response.read().decode().splitlines()
    samples = [line.rsplit(" ", 1) for line in lines if line.startswith("flowstitch_router_")]
    return {name.removeprefix("flowstitch_router_"): float(value) for name, value in samples}


def sleep_until(unix_time: float) -> None:
    if (seconds := unix_time - time.time()) > 0:
        time.sleep(seconds)


def read_peak_mib(process_id: int) -> float:
    words = Path(f"/proc/{process_id}/status").read_text().split()
    return int(words[words.index("VmHWM:") + 1]) / 1024


def fetch_total(epoch: int) -> dict[str, Any]:
    options = [CONFIG_OPTION, f"--epoch={epoch}", "--total", "--format=jsonl"]
    return dict(json.loads(run_flowstitch("query", *options)))
