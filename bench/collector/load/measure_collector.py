"""Measure ingest with merge, or queries, on three collector processes."""

import argparse
import statistics
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import nfdump_peer
from collectors import (
    EPOCH_SECONDS,
    Collectors,
    Measurement,
    get_directory_bytes,
    read_cpu_seconds,
    run_collectors,
)

FLOW_FIELDS = "src_addr,dst_addr,src_port,dst_port,protocol,packets,bytes"


def print_figure(name: str, values: list[float], unit: str) -> None:
    median = statistics.median(values)
    print(f"{name}: {min(values):.2f} to {max(values):.2f}, median {median:.2f} {unit}", flush=True)


def merge_epoch(collectors: Collectors, epoch: int, expected: dict[str, Any]) -> dict[str, Any]:
    """Have an uploaded epoch merged, and check its totals. Return `expected`."""
    options = ["--epoch", epoch, "--total", "--format", "jsonl"]
    (totals,) = collectors.measure_query(options).parse_rows()
    if any(totals[field] != expected[field] for field in ("flows", "bytes")):
        raise SystemExit(f"the totals of epoch {epoch} are {totals}, expected {expected}")
    return expected


def measure_ingest(arguments: argparse.Namespace, collectors: Collectors, last_epoch: int) -> None:
    rates, total_rates, peer_rates, peer_sizes = [], [], [], []
    first_epoch = last_epoch - arguments.repeats
    uploads = collectors.upload_epochs(arguments.seed, first_epoch)
    for epoch in range(first_epoch, last_epoch + 1):
        before = read_cpu_seconds(collectors.process_id)
        upload = merge_epoch(collectors, epoch, next(uploads))
        flow_count, cpu_seconds = upload["flows"], read_cpu_seconds(collectors.process_id) - before
        rates.append(flow_count / cpu_seconds / 1e6)
        total_rates.append(flow_count / (cpu_seconds * 1e6 + upload["encoding_cpu_us"]))
        if arguments.peer:
            directory = collectors.directory / f"nfcapd-{epoch}"
            workload = [arguments.seed, epoch, arguments.routers]
            cpu_seconds = nfdump_peer.collect_records(directory, workload, arguments.peer == "lz4")
            peer_rates.append(flow_count / cpu_seconds / 1e6)
            peer_sizes.append(get_directory_bytes(directory) / flow_count)
            nfdump_peer.check_flow_count(directory, flow_count)
    uploads.close()
    if arguments.peer:
        print_figure("nfcapd storage", peer_sizes, "bytes/flow")
        print_figure("nfcapd ingest", peer_rates, "M records/CPU s")
    print(f"storage: {collectors.get_stored_bytes() / flow_count / len(rates):.2f} bytes/flow")
    print(f"first epoch, with a TLS handshake per router: {rates[0]:.2f} M records/CPU s")
    print_figure("ingest and merge", rates[1:], "M records/CPU s")
    print_figure("with the routers' sorting and compression", total_rates[1:], "M records/CPU s")


def compare_query(
    name: str,
    repeats: int,
    run_query: Callable[[], Measurement],
    run_peer: Callable[[], Measurement] | None,
) -> list[str]:
    """Time both queries alternately. Return the CSV lines of the result, without the header."""
    measurements, peer_measurements = [], []
    for _ in range(repeats):
        measurements.append(run_query())
        lines = measurements[-1].output.splitlines()[1:]
        if run_peer:
            peer_measurements.append(run_peer())
            if sorted(lines) != sorted(peer_measurements[-1].output.splitlines()):
                raise SystemExit(f"{name}: flowstitch and nfdump return different rows")
    if run_peer:
        print_figure(
            f"nfdump {name}", [run.cpu_seconds * 1e3 for run in peer_measurements], "CPU ms"
        )
    print_figure(name, [run.wall_seconds * 1e3 for run in measurements], "wall ms")
    print_figure(name, [run.cpu_seconds * 1e3 for run in measurements], "CPU ms")
    return lines


def list_other_queries(directory: Path) -> dict[str, list[object]]:
    prefix_path = directory / "prefixes.txt"
    networks = ((index * 167).to_bytes(3, "big") for index in range(100_000))
    prefix_path.write_text("".join("{}.{}.{}.0/24\n".format(*network) for network in networks))
    return {
        "100,000 prefixes": ["--prefix-file", prefix_path, "--total"],
        "one port": ["--port", 6667],
        "top 10 flows": ["--top", 10],
        "top 10 ports": ["--group-by", "dst_port", "--top", 10],
        "top 10 scanners": ["--group-by", "src_addr", "--distinct", "dst_addr", "--top", 10],
        **{f"all flows as {name}": ["--format", name] for name in ("binary", "csv", "jsonl")},
    }


def measure_queries(arguments: argparse.Namespace, collectors: Collectors, epoch: int) -> None:
    expected = merge_epoch(collectors, epoch, next(collectors.upload_epochs(arguments.seed, epoch)))
    address = expected["searched_address"]
    peer_search = peer_top = None
    if arguments.peer:
        directory = collectors.directory / "nfcapd"
        workload = [arguments.seed, epoch, arguments.routers]
        nfdump_peer.collect_records(directory, workload, arguments.peer == "lz4")
        nfdump_peer.check_flow_count(directory, expected["flows"])
        peer_search = partial(nfdump_peer.search_address, directory, address)
        peer_top = partial(nfdump_peer.find_top_sources, directory)
    if arguments.all:
        for name, options in list_other_queries(collectors.directory).items():
            query = partial(collectors.measure_query, ["--epoch", epoch, *options], False)
            compare_query(name, arguments.repeats, query, None)

    def make_query(*options: object) -> Callable[[], Measurement]:
        return partial(collectors.measure_query, ["--epoch", epoch, "--format", "csv", *options])

    search = make_query("--address", address, "--fields", FLOW_FIELDS)
    row_count = len(compare_query("address search", arguments.repeats, search, peer_search))
    if row_count != expected["searched_flow_count"]:
        raise SystemExit(f"the search returned {row_count} rows, expected {expected}")
    top = make_query("--group-by", "src_addr", "--top", 10, "--fields", "src_addr,bytes")
    for line in compare_query("top 10 sources", arguments.repeats, top, peer_top):
        source, byte_count = line.split(",")
        total = make_query("--src-addr", source, "--total", "--fields", "bytes")().output.split()[1]
        if total != byte_count:
            raise SystemExit(f"source {source} has {byte_count} bytes, expected {total}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    benchmarks = {"ingest": measure_ingest, "query": measure_queries}
    parser.add_argument("benchmark", choices=benchmarks)
    parser.add_argument("--peer", choices=("lz4", "uncompressed"), help="also run nfdump")
    parser.add_argument("--all", action="store_true", help="time more kinds of queries")
    parser.add_argument("--routers", type=int, default=167, help="each has 30,000 records")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    last_epoch = int(time.time()) // EPOCH_SECONDS - 1
    with tempfile.TemporaryDirectory() as directory:
        with run_collectors(Path(directory), arguments.routers) as collectors:
            benchmarks[arguments.benchmark](arguments, collectors, last_epoch)


if __name__ == "__main__":
    main()
