"""Measure collectors in three sites with a delay between them. Clients run in the first site."""

import argparse
import os
import random
import shutil
import signal
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager
from pathlib import Path

from collectors import (
    BUILD_DIRECTORY,
    EPOCH_SECONDS,
    LOADER,
    PROGRAM,
    REPLICA_COUNT,
    Collectors,
    measure_command,
)
from distant_sites import DistantSites
from stored_history import evict_cached_pages, wait_until_idle

HEAVY_QUERY = ["--group-by", "src_addr,dst_addr", "--top", 10, "--count"]
HEAVY_QUERY_COUNT = 24
REFILL_SAMPLE_SECONDS = 0.5


class SiteCluster(Collectors):
    """Replica N of each shard runs in site N."""

    def __init__(self, directory: Path, router_count: int, sites: DistantSites) -> None:
        super().__init__(directory, router_count)
        self.sites = sites
        self.stacks: dict[int, ExitStack] = {}
        self.process_ids: dict[int, int] = {}

    def start_shards(self, shard_count: int) -> None:
        self.initialize_deployment("--collectors", ",".join(self.sites.hosts * shard_count))
        for index in range(shard_count * REPLICA_COUNT):
            self.start_replica(index)
        self.wait_until_healthy()

    def start_replica(self, index: int) -> None:
        replica = self.run_replica(index, launcher=self.sites.get_launcher(index % REPLICA_COUNT))
        self.process_ids[index] = self.stacks.setdefault(index, ExitStack()).enter_context(replica)

    def kill_replica(self, index: int) -> None:
        os.kill(self.process_ids.pop(index), signal.SIGKILL)
        self.stacks[index].close()

    def time_search(self, epochs: range, address: str, expected_count: int) -> float:
        result = self.measure_query(
            [*format_period(epochs), "--address", address, "--format=jsonl"]
        )
        if (row_count := len(result.parse_rows())) != expected_count:
            raise SystemExit(f"{address} has {row_count} rows, expected {expected_count}")
        return result.wall_seconds

    @contextmanager
    def repeat_queries(self, client_count: int, options: list[object]) -> Iterator[None]:
        command = list(map(str, [PROGRAM, "query", "--config", self.get_config_path(), *options]))
        stop = threading.Event()
        statuses = []

        def run_client() -> None:
            while not stop.is_set():
                statuses.append(subprocess.run(command, capture_output=True).returncode)

        clients = [threading.Thread(target=run_client) for _ in range(client_count)]
        for client in clients:
            client.start()
        try:
            yield
        finally:
            stop.set()
            for client in clients:
                client.join()
        print(f"  {statuses.count(0)} of {len(statuses)} concurrent queries succeeded", flush=True)


def format_period(epochs: range) -> list[object]:
    return ["--from", epochs.start * EPOCH_SECONDS, "--to", epochs.stop * EPOCH_SECONDS]


def print_times(name: str, measure_seconds: Callable[[], float], repeat_count: int) -> None:
    try:
        times = [measure_seconds() for _ in range(repeat_count)]
    except SystemExit as error:
        print(f"{name}: failed: {str(error)[-100:]}", flush=True)
        return
    print(f"{name}: median {statistics.median(times):.3f} s, max {max(times):.3f} s")
    print(" ", *(f"{seconds:.2f}" for seconds in times), flush=True)


def time_paused_search(cluster: SiteCluster, index: int, search: Callable[[], float]) -> float:
    """The pause begins at a random time during the first of two requests."""
    time.sleep(1.2)  # The collectors return to their nearest replicas within this time.
    search()
    delay_seconds = random.uniform(0.02, 0.2)
    pause = threading.Timer(delay_seconds, os.kill, (cluster.process_ids[index], signal.SIGSTOP))
    pause.start()
    try:
        return max(search(), search())
    finally:
        pause.join()
        os.kill(cluster.process_ids[index], signal.SIGCONT)


def time_slowest_table(cluster: SiteCluster, epoch: int) -> float:
    """One router uploads tables in turn. The first ones include TCP's slow start."""
    command = [BUILD_DIRECTORY / "load_routers", cluster.get_config_path(), 1, epoch, 0, 1, 40]
    times_us = [row["time_us"] for row in measure_command(command).parse_rows() if "flows" in row]
    times_us = times_us[len(times_us) // 4 :]
    return float(max(later - earlier for earlier, later in zip(times_us, times_us[1:])) / 1e6)


def measure_refill(cluster: SiteCluster) -> None:
    cluster.kill_replica(0)
    shutil.rmtree(cluster.get_data_directory(0))
    start = time.monotonic()
    cluster.start_replica(0)
    sizes_mb = [0.0]
    with ThreadPoolExecutor() as executor:
        refill = executor.submit(cluster.wait_until_healthy)
        while not refill.done():
            wait([refill], REFILL_SAMPLE_SECONDS)
            paths = cluster.get_data_directory(0).rglob("*.objects")
            sizes_mb.append(sum(path.stat().st_size for path in paths) / 1e6)
        refill.result()
    print(f"refill: {sizes_mb[-1]:.0f} MB at {sizes_mb[-1] / (time.monotonic() - start):.0f} MB/s")
    samples = " ".join(f"{size_mb:.0f}" for size_mb in sizes_mb[1:])
    print(f"  MB after each {REFILL_SAMPLE_SECONDS} s: {samples}", flush=True)


def measure_full_epochs(cluster: SiteCluster, epochs: range) -> None:
    cluster.start_shards(2)
    workload = [1, epochs.start, cluster.router_count, len(epochs) - 1]
    measure_command([LOADER, "upload-period", cluster.get_config_path(), *workload])
    expected = next(cluster.upload_epochs(1, epochs[-1]))

    def search() -> float:
        address, row_count = expected["searched_address"], expected["searched_flow_count"]
        return cluster.time_search(epochs[-1:], address, row_count)

    cluster.measure_query([*format_period(epochs), "--total"])  # Waits for the merges.
    for process_id in cluster.process_ids.values():
        wait_until_idle(process_id)
    print_times("one address in one epoch", search, 9)
    with cluster.repeat_queries(HEAVY_QUERY_COUNT, [*format_period(epochs[-1:]), *HEAVY_QUERY]):
        print_times(f"beside {HEAVY_QUERY_COUNT} heavy queries", search, 40)
    print_times("with its collector paused", lambda: time_paused_search(cluster, 0, search), 10)
    print_times("with another shard's paused", lambda: time_paused_search(cluster, 3, search), 10)
    print_times("table saved", lambda: time_slowest_table(cluster, epochs.start - 10), 1)
    scan = [*format_period(epochs), "--filter", "bytes > 1000 and packets > 2", "--total"]
    with cluster.repeat_queries(4, scan):
        eviction = threading.Timer(2, evict_cached_pages, (cluster.directory,))
        eviction.start()
        print_times("beside scans", lambda: time_slowest_table(cluster, epochs.start - 20), 1)
        eviction.join()
    for _ in range(3):
        measure_refill(cluster)
    print(f"plain TCP: {cluster.sites.measure_bytes_per_second() / 1e6:.0f} MB/s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--routers", type=int, default=400)
    parser.add_argument("--epochs", type=int, default=12)
    parser.add_argument("--round-trip-ms", type=float, default=80)
    arguments = parser.parse_args()
    sites = DistantSites(REPLICA_COUNT, arguments.round_trip_ms / 1e3)
    end_epoch = int(time.time()) // EPOCH_SECONDS - 5
    with tempfile.TemporaryDirectory() as directory:
        cluster = SiteCluster(Path(directory), arguments.routers, sites)
        try:
            epochs = range(end_epoch - arguments.epochs, end_epoch)
            measure_full_epochs(cluster, epochs)
        finally:
            for index in list(cluster.process_ids):
                cluster.kill_replica(index)


if __name__ == "__main__":
    main()
