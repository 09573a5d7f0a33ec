"""Saturate kernel forwarding, and print the CPU time that each flow meter adds per packet.

Packets arrive in batches. `kernel_ns` is the extra time of the polling threads, and
`process_ns` that of the meter.
`ratio` compares the forwarding rate with that of a path without capture. `read` is the share of
the packets that the router read, and `counted` the share that its records or refusals hold.
`coverage` is the least of the path through this router alone, and `ring` the greatest used share
of a capture ring. The environment variable EPOCH_SECONDS sets the length of an epoch, at least
3; each case takes two.
"""

import argparse
import itertools
import json
import os
import signal
import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack, chdir
from dataclasses import dataclass
from pathlib import Path

from batched_paths import attach_empty_filters, enable_batching, read_path_work
from collectors import read_cpu_seconds
from live_router import (
    BUILD_DIRECTORY,
    CONFIG_OPTION,
    PACKET_BYTES,
    PROGRAM,
    Cluster,
    create_network,
    fetch_report,
    fetch_router_metrics,
    fetch_total,
    read_peak_mib,
    sleep_until,
    start_cluster,
    start_process,
    wait_until,
)

EPOCH_SECONDS = int(os.environ.get("EPOCH_SECONDS", 3))
SENDING_SECONDS = EPOCH_SECONDS + 1.8  # Includes the end of an epoch.
PAUSE_SECONDS = 0.05
OUTAGE_SECONDS = 0.5
EXTERNAL_NETWORK, NEIGHBOR_NETWORK, BLACKHOLE_NETWORK = 2, 3, 4
PMACCT_CONFIG = """plugins: print
aggregate: src_host,dst_host,src_port,dst_port,proto
print_output_file: pmacct.csv
print_refresh_time: 60
plugin_buffer_size: 102400
plugin_pipe_size: 102400000
"""
PEER_COMMANDS = {
    "empty-filters": "sleep infinity",
    "softflowd": "softflowd -d -i input -m 200000 -v 10 -n 127.0.0.1:4739 -p pid -c none",
    "pmacctd": "pmacctd -i input -f pmacctd.conf",
    "nfpcapd": "nfpcapd -i input -s 128 -w .",
}


@dataclass(frozen=True)
class Workload:
    flow_count: int = 140_000
    ip_version: int = 4
    network: int = EXTERNAL_NETWORK  # The router owns all flows that stay outside its network.
    protocol: int = socket.IPPROTO_UDP
    slice_ms: int = 0  # If set, the senders alternate with the path without capture.
    pauses_reader: bool = False
    changes_versions: bool = False
    kills_router: bool = False
    has_ports: bool = False


WORKLOADS = {
    "alternating": Workload(network=NEIGHBOR_NETWORK, slice_ms=100),
    "alternating-owned": Workload(slice_ms=100),
    "quarter-owned": Workload(network=NEIGHBOR_NETWORK),
    "all-owned": Workload(),
    "tcp": Workload(protocol=socket.IPPROTO_TCP),
    "sctp": Workload(protocol=socket.IPPROTO_SCTP),
    "ipv6": Workload(ip_version=6),
    "one-flow": Workload(flow_count=1),
    "paused-reader": Workload(pauses_reader=True),
    "one-packet-flows": Workload(flow_count=0),
    "blackhole": Workload(network=BLACKHOLE_NETWORK),
    "crash": Workload(kills_router=True),
    "named-ports": Workload(slice_ms=100, has_ports=True),
    "version-changes": Workload(changes_versions=True),
}


def read_tree_cpu_ns(process_id: int) -> int:
    """Return the CPU time of the threads of a process and of its children."""
    children = subprocess.run(["pgrep", "-P", str(process_id)], capture_output=True).stdout.split()
    own_ns = round(1e9 * read_cpu_seconds(process_id))
    return own_ns + sum(read_tree_cpu_ns(int(child)) for child in children)


def start_sender(workload: Workload, thread_count: int) -> subprocess.Popen[bytes]:
    arguments = [thread_count, SENDING_SECONDS, workload.slice_ms]
    arguments += [workload.flow_count, workload.ip_version, workload.network, workload.protocol]
    command = map(str, [BUILD_DIRECTORY / "send_packets", *arguments])
    return subprocess.Popen(list(command), stdout=subprocess.PIPE)


def send_traffic(
    meter: subprocess.Popen[bytes], workload: Workload, thread_count: int
) -> tuple[int, str]:
    """Return the number of packets on the captured path, and the measured figures."""
    initial_cpu_ns = read_tree_cpu_ns(meter.pid)
    initial_work = read_path_work()
    with start_sender(workload, thread_count) as sender:
        while workload.pauses_reader and sender.poll() is None:
            time.sleep(0.7)
            meter.send_signal(signal.SIGSTOP)
            time.sleep(PAUSE_SECONDS)
            meter.send_signal(signal.SIGCONT)
        drain_options: list[str] = []
        while workload.changes_versions and sender.poll() is None:
            time.sleep(0.3)
            drain_command = [str(PROGRAM), "drain", "a", "--timeout=1", CONFIG_OPTION]
            subprocess.run(drain_command + drain_options, capture_output=True)
            drain_options = [] if drain_options else ["--return"]
        (_, sending_us), (_, plain_us) = json.loads(sender.communicate()[0])
    time.sleep(PAUSE_SECONDS)
    captured, plain = (final - initial for final, initial in zip(read_path_work(), initial_work))
    count = captured.packet_count
    process_ns = (read_tree_cpu_ns(meter.pid) - initial_cpu_ns) / count
    figures = f"mpps={thread_count * count / sending_us:.2f} process_ns={process_ns:.0f}"
    if plain_us:
        plain_ns = plain.cpu_ns / plain.packet_count
        figures += f" plain_ns={plain_ns:.0f} kernel_ns={captured.cpu_ns / count - plain_ns:.0f}"
        figures += f" ratio={count / sending_us * plain_us / plain.packet_count:.3f}"
    return count, figures


def wait_for_next_epoch() -> int:
    epoch = int(time.time() - 0.8) // EPOCH_SECONDS + 1
    sleep_until(epoch * EPOCH_SECONDS + 0.8)
    return epoch


def measure_crash(
    cleanup: ExitStack, cluster: Cluster, workload: Workload, thread_count: int
) -> str:
    epoch = wait_for_next_epoch()
    with start_sender(workload, thread_count) as sender:
        time.sleep(0.8)
        cluster.router.kill()
        kill_time = time.monotonic()
        time.sleep(OUTAGE_SECONDS)
        cluster.router.wait()
        outage_ms = 1000 * (time.monotonic() - kill_time)
        assert isinstance(cluster.router.args, tuple)
        cluster.router = start_process(cleanup, "router", *cluster.router.args)
        sender.communicate()
    gaps_ms = [
        f"{gap['reason']}_ms={gap.get('duration_us', 0) / 1000:.0f}"
        for gap in fetch_report(epoch)["gaps"]
        if gap["router"] == "a"
    ]
    return " ".join([f"outage_ms={outage_ms:.0f}", *gaps_ms])


def measure_router(cluster: Cluster, workload: Workload, thread_count: int) -> str:
    first_epoch = wait_for_next_epoch()
    initial_metrics = fetch_router_metrics()
    sent_count, figures = send_traffic(cluster.router, workload, thread_count)
    time.sleep(0.2)
    metrics = fetch_router_metrics()
    read_count = metrics["packets_total"] - initial_metrics["packets_total"]
    figures += (
        f" read={read_count / sent_count:.8g} ring={metrics['capture_buffer_peak_share']:.2f}"
    )
    figures += f" mib={read_peak_mib(cluster.router.pid):.0f}"
    if workload.changes_versions:
        return f"{figures} versions={metrics['version'] - initial_metrics['version']:.0f}"
    sleep_until((first_epoch + 2) * EPOCH_SECONDS + 0.3)
    counted, reasons, coverages = 0, set(), []
    for epoch in (first_epoch, first_epoch + 1):
        wait_until(lambda: bool(fetch_report(epoch).get("record_count")), f"records of {epoch}")
        report = fetch_report(epoch)
        coverages += [path["coverage"] for path in report["paths"] if path["routers"] == ["a"]]
        gaps = [gap for gap in report["gaps"] if gap["router"] == "a"]
        counted += fetch_total(epoch)["packets"]
        counted += sum(gap.get("refused_byte_count", 0) for gap in gaps) // PACKET_BYTES
        reasons |= {gap["reason"] for gap in gaps}
    if counted > sent_count:
        raise SystemExit(f"the router counted {counted} of {sent_count} packets")
    figures += f" counted={counted / sent_count:.8g} coverage={min(coverages):.3g}"
    return " ".join([figures, *sorted(reasons)])


def measure_peer(name: str, thread_count: int) -> str:
    Path("pmacctd.conf").write_text(PMACCT_CONFIG)
    with ExitStack() as cleanup:
        peer = start_process(cleanup, name, *PEER_COMMANDS[name].split())
        if name == "empty-filters":
            attach_empty_filters(cleanup)
        time.sleep(2)
        if peer.poll() is not None:
            raise SystemExit(Path(f"{name}.log").read_text())
        _, figures = send_traffic(peer, Workload(slice_ms=100), thread_count)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--threads",
        type=int,
        default=max(1, len(os.sched_getaffinity(0)) * 7 // 16),
        help="the number of senders, and of polling threads",
    )
    names = [*WORKLOADS, *PEER_COMMANDS]
    parser.add_argument("cases", nargs="*", default=names, help=f"any of {', '.join(names)}")
    options = parser.parse_args()
    if unknown_cases := set(options.cases) - set(names):
        parser.error(f"unknown cases {sorted(unknown_cases)}")
    create_network(options.threads)
    enable_batching(options.threads)
    with tempfile.TemporaryDirectory() as directory, chdir(directory):
        for (changes_versions, has_ports), group in itertools.groupby(
            (name for name in options.cases if name in WORKLOADS),
            lambda name: (WORKLOADS[name].changes_versions, WORKLOADS[name].has_ports),
        ):
            with chdir(tempfile.mkdtemp(dir=directory)), ExitStack() as cleanup:
                cluster = start_cluster(cleanup, EPOCH_SECONDS, changes_versions, has_ports)
                time.sleep(1.5)  # The first epoch is partial.
                for name in group:
                    if WORKLOADS[name].kills_router:
                        figures = measure_crash(cleanup, cluster, WORKLOADS[name], options.threads)
                    else:
                        figures = measure_router(cluster, WORKLOADS[name], options.threads)
                    print(name, figures, flush=True)
        # Without tcx the router leaves an empty qdisc, which would slow the other meters.
        for interface in ("input", "output"):
            subprocess.run(["tc", "qdisc", "del", "dev", interface, "clsact"], capture_output=True)
        for name in options.cases:
            if name in PEER_COMMANDS:
                print(name, measure_peer(name, options.threads), flush=True)


if __name__ == "__main__":
    main()
