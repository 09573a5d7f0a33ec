"""Search a long period for a rare address, with a warm and with a cold page cache."""

import argparse
import os
import tempfile
import time
from pathlib import Path

from collectors import (
    EPOCH_SECONDS,
    LOADER,
    Collectors,
    measure_command,
    read_cpu_seconds,
    run_collectors,
)
from measure_collector import print_figure

RECORDS_PER_ROUTER = 30_000
WARM_REPEATS = 7


def upload_epochs(collectors: Collectors, seed: int, epochs: range) -> tuple[str, int]:
    """Return the rare address and its number of flows."""
    workload = [seed, epochs.start, collectors.router_count, len(epochs)]
    command = [LOADER, "upload-period", collectors.get_config_path(), *workload]
    (expected,) = measure_command(command).parse_rows()
    return expected["searched_address"], expected["searched_flow_count"]


def measure_search_ms(
    collectors: Collectors, epochs: range, address: str, flow_count: int
) -> float:
    period = ["--from", epochs.start * EPOCH_SECONDS, "--to", epochs.stop * EPOCH_SECONDS]
    measurement = collectors.measure_query([*period, "--address", address, "--format", "jsonl"])
    if (row_count := len(measurement.parse_rows())) != flow_count:
        raise SystemExit(f"the search returned {row_count} rows, expected {flow_count}")
    return measurement.wall_seconds * 1e3


def evict_cached_pages(directory: Path) -> None:
    for path in filter(Path.is_file, directory.rglob("*")):
        with path.open("rb") as file:
            os.fsync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--routers", type=int, default=400, help="each has 30,000 records per epoch"
    )
    parser.add_argument("--epochs", type=int, default=60)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    end_epoch = int(time.time()) // EPOCH_SECONDS
    epochs = range(end_epoch - arguments.epochs, end_epoch)
    with tempfile.TemporaryDirectory() as directory:
        with run_collectors(Path(directory), arguments.routers) as collectors:
            search = (epochs, *upload_epochs(collectors, arguments.seed, epochs))
            measure_search_ms(collectors, *search)  # Waits for the remaining merges.
            record_count = arguments.routers * RECORDS_PER_ROUTER * len(epochs)
            rate = record_count / read_cpu_seconds(collectors.process_id) / 1e6
            print_figure("ingest and merge", [rate], "M records/CPU s")
            warm_ms = [measure_search_ms(collectors, *search) for _ in range(WARM_REPEATS)]
            print_figure("warm search", warm_ms, "wall ms")
        evict_cached_pages(Path(directory))
        with run_collectors(Path(directory), arguments.routers) as collectors:
            # The upload waits for startup.
            upload_epochs(collectors, arguments.seed, range(end_epoch, end_epoch + 1))
            print_figure("cold search", [measure_search_ms(collectors, *search)], "wall ms")


if __name__ == "__main__":
    main()
