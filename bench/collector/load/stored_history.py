"""A data set of old epochs on three replicas, with queries and their expected answers."""

import argparse
import json
import os
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from collectors import (
    BUILD_DIRECTORY,
    EPOCH_SECONDS,
    REPLICA_COUNT,
    Collectors,
    measure_command,
    read_cpu_seconds,
)
from distant_sites import DistantSites

WRITER = BUILD_DIRECTORY / "write_history"
EPOCHS_PER_HOUR = 60
SEARCH_NAMES = ("absent", "beacon", "beacon/24", "rare", "frequent")
GROUPING_NAMES = ("protocol", "dst_port", "src_addr", "links")
MAX_IDLE_CPU_SHARE = 0.05


def evict_cached_pages(directory: Path) -> None:
    os.sync()
    for parent, _, names in os.walk(directory):
        for name in names:
            with open(os.path.join(parent, name), "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def read_disk_bytes(process_id: int) -> int:
    lines = Path(f"/proc/{process_id}/io").read_text().splitlines()
    return int(dict(line.split(": ") for line in lines)["read_bytes"])


def wait_until_idle(process_id: int) -> None:
    while True:
        before = read_cpu_seconds(process_id)
        time.sleep(1)
        if read_cpu_seconds(process_id) - before < MAX_IDLE_CPU_SHARE:
            return


def add_history_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("directory", type=Path, help="a later run reuses the data in it")
    parser.add_argument("--routers", type=int, default=400, help="at least 12")
    parser.add_argument("--records", type=int, default=30_000, help="per router and epoch")
    parser.add_argument("--epochs", type=int, default=EPOCHS_PER_HOUR)
    parser.add_argument("--round-trip-ms", type=float, help="between the replicas; needs root")
    parser.add_argument("--seed", type=int, default=1)


@dataclass
class StoredHistory:
    collectors: Collectors
    sites: DistantSites | None
    seed: int
    first_epoch: int
    epoch_count: int
    router_count: int
    record_count: int
    addresses: list[str]  # This and the next two follow SEARCH_NAMES.
    row_counts: list[int]
    byte_counts: list[int]
    top_bytes: list[list[int]]  # This and the next follow GROUPING_NAMES.
    grouped_epoch_counts: list[int]

    def format_period(self, name: str) -> str:
        """The URL parameters for the period of the query `name`."""
        count = self.epoch_count
        if name in GROUPING_NAMES:
            count = min(count, self.grouped_epoch_counts[GROUPING_NAMES.index(name)])
        return f"epoch={self.first_epoch + self.epoch_count - count}&epoch_count={count}"

    @contextmanager
    def run_replicas(self) -> Iterator[None]:
        """Scrubbing is slowed, so that the disk reads are those of the requests."""
        options = ["--scrub-bytes-per-second", 1, "--retention-days", 30]
        with ExitStack() as stack:
            for index in reversed(range(REPLICA_COUNT)):
                launcher = self.sites.get_launcher(index) if self.sites else []
                replica = self.collectors.run_replica(index, *options, launcher=launcher)
                self.collectors.process_id = stack.enter_context(replica)
            self.collectors.wait_until_healthy()
            yield

    def check_answer(self, name: str, byte_counts: list[int]) -> None:
        """`byte_counts` has one element for each row of the answer."""
        if name in SEARCH_NAMES:
            index = SEARCH_NAMES.index(name)
            expected = (self.row_counts[index], self.byte_counts[index])
            is_right = (len(byte_counts), sum(byte_counts)) == expected
        else:
            is_right = byte_counts == self.top_bytes[GROUPING_NAMES.index(name)]
        if not is_right:
            raise SystemExit(f"{name} gave {len(byte_counts)} rows with bytes {byte_counts[:10]}")


def open_history(arguments: argparse.Namespace) -> StoredHistory:
    """Write the data set unless it exists. It ends with an hour. The replicas share its files."""
    collectors = Collectors(arguments.directory.resolve(), arguments.routers)
    delay_ms = arguments.round_trip_ms
    sites = DistantSites(REPLICA_COUNT, delay_ms / 1e3) if delay_ms else None
    description_path = collectors.directory / "history.json"
    if not description_path.exists():
        collectors.get_data_directory(0).mkdir(parents=True)
        collectors.initialize_deployment(
            *(["--collectors", ",".join(sites.hosts)] if sites else [])
        )
        end_epoch = (int(time.time()) // EPOCH_SECONDS // EPOCHS_PER_HOUR - 1) * EPOCHS_PER_HOUR
        workload = {
            "seed": arguments.seed,
            "first_epoch": end_epoch - arguments.epochs,
            "epoch_count": arguments.epochs,
            "router_count": arguments.routers,
            "record_count": arguments.records,
        }
        source = collectors.get_data_directory(0)
        (answers,) = measure_command([WRITER, source, *workload.values()]).parse_rows()
        for index in range(1, REPLICA_COUNT):
            subprocess.run(["cp", "-al", source, collectors.get_data_directory(index)], check=True)
        description_path.write_text(json.dumps(workload | answers))
    description = json.loads(description_path.read_text())
    return StoredHistory(collectors, sites, **description)
