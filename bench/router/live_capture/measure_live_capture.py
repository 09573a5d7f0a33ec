"""Overflow a live router's table with IPv6 flows, and print its peak memory and CPU time.

All nodes share the empty network namespace that `run` creates. The kernel forwards the packets
between two veth pairs: source -> input, then output -> sink.
"""

import argparse
import json
import signal
import socket
import struct
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack, chdir
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from collectors import read_cpu_seconds

PROGRAM = Path(__file__).resolve().parents[3] / "build" / "flowstitch"
CONFIG_OPTION = "--config=deployment/deployment.toml"
RECORD_BUDGET = 150_000
PACKETS_PER_FLOW = 2
PACKET_BYTES = 64
PACKETS_PER_BURST = 100
TARGET_MIB = 32
WAIT_TIMEOUT_SECONDS = 60
INPUT_MAC_ADDRESS = "02:00:00:00:00:01"
# Ethernet, IPv6 and UDP headers, and the payload.
FRAME = struct.Struct("!6s6xH IHBB 8sQ 8sQ HHH2x 16x")


@dataclass
class Cluster:
    router: subprocess.Popen[bytes]
    collectors: list[subprocess.Popen[bytes]]

    def signal_collectors(self, signal_number: int) -> None:
        for collector in self.collectors:
            collector.send_signal(signal_number)


def create_network() -> None:
    if subprocess.check_output(["ip", "link", "show", "up"]):
        raise SystemExit("the network namespace is in use; start bench/router/live_capture/run instead")
    Path("/proc/sys/net/ipv6/conf/all/forwarding").write_text("1")
    commands = [
        f"link add input address {INPUT_MAC_ADDRESS} type veth peer name source",
        "link add output type veth peer name sink",
        *(f"link set dev {name} up" for name in ("lo", "source", "input", "output", "sink")),
        # No interface has this MAC address, so the sink discards the packets.
        "neighbor add fe80::2 lladdr 02:00:00:00:00:02 dev output",
        "route add 2001:db8:2::/48 via fe80::2 dev output",
    ]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def run_flowstitch(*arguments: str) -> str:
    return subprocess.check_output([PROGRAM, *arguments], text=True, stderr=subprocess.PIPE)


def start_process(cleanup: ExitStack, name: str, *command: str) -> subprocess.Popen[bytes]:
    with open(f"{name}.log", "wb") as log:
        process = cleanup.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
    cleanup.callback(process.kill)
    return process


def start_cluster(cleanup: ExitStack, epoch_seconds: int) -> Cluster:
    """Return once the router owns every flow."""

    def start_node(name: str, *arguments: str) -> subprocess.Popen[bytes]:
        options = [CONFIG_OPTION, f"--data-directory={name}"]
        return start_process(cleanup, name, str(PROGRAM), *arguments, *options)

    Path("links.csv").write_text("source,target,weight\na,b,1\n")
    Path("demands.csv").write_text("source,target,flows\na,a,1000\n")
    Path("interfaces.csv").write_text("interface,neighbor\n*put,external\n*,ignore\n")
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
    router = start_node("router", "router", "--name=a", *options)
    wait_until(lambda: events_path.exists() and "recording" in events_path.read_text(), "recording")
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


def build_frame(flow_index: int) -> bytes:
    # An odd multiplier gives distinct addresses, which compress as badly as random ones.
    source_id = flow_index * 0x9E3779B97F4A7C15 % 2**64
    destination_id = (source_id ^ source_id >> 29) * 0xD6E8FEB86659FD93 % 2**64
    payload_bytes = PACKET_BYTES - 40
    return FRAME.pack(
        *(bytes.fromhex(INPUT_MAC_ADDRESS.replace(":", "")), 0x86DD),
        *(6 << 28, payload_bytes, socket.IPPROTO_UDP, 64),
        *(bytes.fromhex("20010db80001"), source_id, bytes.fromhex("20010db80002"), destination_id),
        *(source_id >> 48, 443, payload_bytes),
    )


def send_frames(frames: list[bytes], start_time: float, duration_seconds: float) -> None:
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as sender:
        sender.bind(("source", 0))
        for offset in range(0, len(frames), PACKETS_PER_BURST):
            sleep_until(start_time + duration_seconds * offset / len(frames))
            for frame in frames[offset : offset + PACKETS_PER_BURST]:
                sender.send(frame)


def sleep_until(unix_time: float) -> None:
    if (seconds := unix_time - time.time()) > 0:
        time.sleep(seconds)


def read_peak_mib(process_id: int) -> float:
    words = Path(f"/proc/{process_id}/status").read_text().split()
    return int(words[words.index("VmHWM:") + 1]) / 1024


def check_epoch(epoch: int, epoch_seconds: int, flow_count: int) -> None:
    """Require a full table of exact records, and every other byte reported as refused."""
    option = f"--epoch={epoch}"
    wait_until(lambda: bool(fetch_report(epoch).get("record_count")), f"records of epoch {epoch}")
    report = fetch_report(epoch)
    total = json.loads(run_flowstitch("query", CONFIG_OPTION, option, "--total", "--format=jsonl"))
    total["refused_bytes"] = sum(gap.get("refused_byte_count", 0) for gap in report["gaps"])
    flow_bytes = PACKETS_PER_FLOW * PACKET_BYTES
    expected = {
        "flows": RECORD_BUDGET,
        "packets": RECORD_BUDGET * PACKETS_PER_FLOW,
        "bytes": RECORD_BUDGET * flow_bytes,
        "refused_bytes": (flow_count - RECORD_BUDGET) * flow_bytes,
    }
    actual = {name: total[name] for name in expected}
    if actual != expected:
        raise SystemExit(f"epoch {epoch} has {actual}, expected {expected}; gaps: {report['gaps']}")
    print(f"epoch {epoch}:", ", ".join(f"{name} {value:,}" for name, value in actual.items()))


def measure_router(cluster: Cluster, epoch_seconds: int, epoch_count: int, flow_count: int) -> None:
    process_id = cluster.router.pid
    start_time, start_cpu_seconds = time.time(), read_cpu_seconds(process_id)
    frames = [build_frame(index) for index in range(flow_count)] * PACKETS_PER_FLOW
    first_epoch = int((time.time() + 1) // epoch_seconds) + 1
    epochs = range(first_epoch, first_epoch + epoch_count)
    sleep_until(first_epoch * epoch_seconds)
    idle_cpu_seconds = read_cpu_seconds(process_id)
    idle_share = (idle_cpu_seconds - start_cpu_seconds) / (time.time() - start_time)

    for epoch in epochs:
        send_frames(frames, (epoch + 0.05) * epoch_seconds, 0.8 * epoch_seconds)
        if time.time() >= (epoch + 1) * epoch_seconds:
            raise SystemExit("sending took longer than the epoch; raise --epoch-seconds")
    sleep_until(epochs.stop * epoch_seconds + 1)  # Includes the export of the last epoch.
    cpu_seconds = read_cpu_seconds(process_id) - idle_cpu_seconds

    cluster.signal_collectors(signal.SIGCONT)
    for epoch in epochs:
        check_epoch(epoch, epoch_seconds, flow_count)
    packet_count = len(frames) * epoch_count
    print(f"peak resident memory: {read_peak_mib(process_id):.1f} MiB (target {TARGET_MIB})")
    print(f"CPU time: {cpu_seconds / packet_count * 1e9:.0f} ns per packet of {packet_count:,}")
    print(f"CPU time without traffic: {idle_share:.1%} of a core")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--epochs", type=int, default=4)
    parser.add_argument("--epoch-seconds", type=int, default=10)
    parser.add_argument("--flows", type=int, default=250_000, help="flows per epoch")
    parser.add_argument("--pause-collectors", action="store_true", help="until the traffic ends")
    options = parser.parse_args()
    if options.flows < RECORD_BUDGET or min(options.epochs, options.epoch_seconds) < 1:
        parser.error(f"--flows must be at least {RECORD_BUDGET}, and the other values positive")
    create_network()
    with tempfile.TemporaryDirectory() as directory, chdir(directory), ExitStack() as cleanup:
        cluster = start_cluster(cleanup, options.epoch_seconds)
        if options.pause_collectors:
            cluster.signal_collectors(signal.SIGSTOP)
        measure_router(cluster, options.epoch_seconds, options.epochs, options.flows)


if __name__ == "__main__":
    main()
