"""Measure the packets per CPU second of `flowstitch meter`, and optionally of nfpcapd."""

import argparse
import json
import resource
import shutil
import statistics
import subprocess
import tempfile
from pathlib import Path

BUILD_DIRECTORY = Path(__file__).resolve().parents[3] / "build"
FIELDS = ("src_addr", "dst_addr", "src_port", "dst_port", "protocol", "packets", "bytes")
Flows = list[tuple[str, ...]]


def measure_cpu_seconds(command: list[str | Path], output_path: Path) -> float:
    """Run `command` with its standard output in a file, and return its user plus system time."""
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    with output_path.open("wb") as output:
        subprocess.run(command, stdout=output, stderr=subprocess.DEVNULL, check=True)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def read_meter_flows(path: Path) -> Flows:
    with path.open() as lines:
        return sorted(tuple(str(row[field]) for field in FIELDS) for row in map(json.loads, lines))


def read_nfpcapd_flows(directory: Path) -> Flows:
    row_format = "fmt:%sa %da %sp %dp %pr %pkt %byt"
    command = ["nfdump", "-R", str(directory), "-q", "-N", "-6", "-o", row_format]
    lines = subprocess.check_output(command, text=True).splitlines()
    return sorted(tuple(line.split()) for line in lines)


def format_rates(name: str, packet_count: int, cpu_seconds: list[float]) -> str:
    rates = [packet_count / seconds / 1e6 for seconds in cpu_seconds]
    return (
        f"{name}: {min(rates):.2f} to {max(rates):.2f}, "
        f"median {statistics.median(rates):.2f} M packets/CPU s"
    )


def run_benchmark(arguments: argparse.Namespace, directory: Path) -> None:
    capture_path = directory / "trace.pcap"
    rows_path = directory / "rows.jsonl"
    peer_directory = directory / "metered"
    generator = [str(BUILD_DIRECTORY / "generate_capture"), str(capture_path), str(arguments.seed)]
    expected_totals = [int(word) for word in subprocess.check_output(generator).split()]
    packet_count = expected_totals[1]

    meter_seconds, peer_seconds = [], []
    for _ in range(arguments.repeats):
        meter = [arguments.program, "meter", capture_path, "--format", "jsonl"]
        meter_seconds.append(measure_cpu_seconds(meter, rows_path))
        if arguments.peer:
            shutil.rmtree(peer_directory, ignore_errors=True)
            peer_directory.mkdir()
            peer: list[str | Path] = ["nfpcapd", "-r", capture_path, "-w", peer_directory]
            peer_seconds.append(measure_cpu_seconds(peer, directory / "nfpcapd.log"))

    flows = read_meter_flows(rows_path)
    totals = [len(flows), *(sum(int(flow[index]) for flow in flows) for index in (-2, -1))]
    if totals != expected_totals:
        raise SystemExit(f"flows, packets and bytes are {totals}, expected {expected_totals}")
    if arguments.peer:
        if flows != read_nfpcapd_flows(peer_directory):
            raise SystemExit("meter and nfpcapd report different flows")
        ratio = statistics.median(peer_seconds) / statistics.median(meter_seconds)
        print(f"both report the same {len(flows)} flows; ratio of the medians: {ratio:.1f}x")
        print(format_rates("nfpcapd", packet_count, peer_seconds))
    print(format_rates("meter", packet_count, meter_seconds))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peer", action="store_true", help="also run nfpcapd")
    parser.add_argument("--program", default=BUILD_DIRECTORY / "flowstitch")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        run_benchmark(arguments, Path(directory))


if __name__ == "__main__":
    main()
