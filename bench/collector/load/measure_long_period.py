"""Time the coverage of a whole retention period, and a search for an address that no flow has."""

import argparse
import json
import os
import shutil
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from collectors import BUILD_DIRECTORY, EPOCH_SECONDS, Collectors, measure_command, run_collectors
from measure_collector import print_figure

EPOCHS_PER_WRITER = 200
BLOCK_EPOCH_COUNT = 64
LATER_REQUEST_COUNT = 5


def write_batches(collectors: Collectors, epochs: range) -> None:
    with tempfile.TemporaryDirectory(dir=collectors.directory) as directory:
        sizes = [epochs.start, len(epochs), collectors.router_count]
        measure_command([BUILD_DIRECTORY / "write_epochs", directory, *sizes])
        for path in Path(directory, "epochs").iterdir():
            path.rename(collectors.get_data_directory(0) / "epochs" / path.name)


def prepare_period(collectors: Collectors, epoch_count: int, gap_count: int) -> None:
    """Give all replicas hard links to the same objects, and let them write their caches."""
    end = int(time.time()) // EPOCH_SECONDS
    epochs = range(end - epoch_count, end)
    first, *others = map(collectors.get_data_directory, range(3))
    (first / "epochs").mkdir(parents=True)
    parts = [
        epochs[begin:][:EPOCHS_PER_WRITER] for begin in range(0, epoch_count, EPOCHS_PER_WRITER)
    ]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        list(executor.map(lambda part: write_batches(collectors, part), parts))
    sizes = [epochs.start, epoch_count, collectors.router_count, gap_count]
    measure_command([BUILD_DIRECTORY / "write_summaries", first, *sizes])
    for other in others:
        other.mkdir()
        measure_command(["cp", "--archive", "--link", first / "epochs", other])
    block_ends = [
        epoch - 1 for epoch in epochs[1:-BLOCK_EPOCH_COUNT] if epoch % BLOCK_EPOCH_COUNT == 0
    ]
    with run_collectors(collectors.directory, collectors.router_count):
        for index in range(3):
            collectors.wait_for_cache_files(index, reversed(epochs), "flow.rollup")
            collectors.wait_for_cache_files(index, reversed(block_ends), "coverage-block")


def check_coverage(period: dict[str, object], epochs: range) -> None:
    if (totals := (period["record_count"], period["byte_coverage"])) != (len(epochs), 0.5):
        raise SystemExit(f"record_count and byte_coverage are {totals}")


def measure_coverage(collectors: Collectors, epochs: range, _: int) -> float:
    result = collectors.measure_request(
        f"/v1/coverage?epoch={epochs.start}&epoch_count={len(epochs)}"
    )
    check_coverage(json.loads(result.output), epochs)
    return result.wall_seconds


def measure_search(collectors: Collectors, epochs: range, host_number: int) -> float:
    period = f"epoch={epochs.start}&epoch_count={len(epochs)}"
    result = collectors.measure_request(
        f"/v1/flows?{period}&address=192.0.2.{host_number}&format=json"
    )
    answer = json.loads(result.output)
    if answer["rows"]:
        raise SystemExit("the search returned rows")
    check_coverage(answer["summary"]["coverage"], epochs)
    return result.wall_seconds


def measure_requests(
    name: str, collectors: Collectors, measure_seconds: Callable[[Collectors, range, int], float]
) -> None:
    """Start the collectors, and send the first request as soon as replica 0 is healthy."""
    stored = sorted(map(int, os.listdir(collectors.get_data_directory(1) / "epochs")))
    epochs = range(stored[0], stored[-1] + 1)
    with run_collectors(collectors.directory, collectors.router_count):
        collectors.wait_until_healthy()
        first, *later = (
            measure_seconds(collectors, epochs, index) for index in range(1 + LATER_REQUEST_COUNT)
        )
    print_figure(f"{name}: first {first:.2f}, later", later, "wall s")


def measure_period(collectors: Collectors) -> None:
    data_directory = collectors.get_data_directory(0)
    for name, measure_seconds in (("coverage", measure_coverage), ("search", measure_search)):
        measure_requests(f"{name}, restarted", collectors, measure_seconds)
        # A replaced replica restores the objects, but no caches.
        original = data_directory.rename(data_directory.with_suffix(".original"))
        shutil.copytree(
            original, data_directory, copy_function=os.link, ignore=shutil.ignore_patterns("cache")
        )
        measure_requests(f"{name}, replaced", collectors, measure_seconds)
        shutil.rmtree(data_directory)
        original.rename(data_directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="keep the data here for later runs")
    parser.add_argument("--routers", type=int, default=400, help="each has 4 records per epoch")
    parser.add_argument("--epochs", type=int, default=21_600)
    parser.add_argument("--gaps", type=int, default=400, help="per epoch")
    parser.add_argument("--repeats", type=int, default=1, help="0 only prepares the data")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        collectors = Collectors(arguments.directory or Path(directory), arguments.routers)
        if not collectors.get_data_directory(0).exists():
            prepare_period(collectors, arguments.epochs, arguments.gaps)
        for _ in range(arguments.repeats):
            measure_period(collectors)


if __name__ == "__main__":
    main()
