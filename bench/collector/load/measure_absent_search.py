"""Search a whole retention period for an address that no flow has.

The request goes to the route for shards, which omits the coverage of the period.
"""

import argparse
import os
import shutil
import ssl
import tempfile
import time
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from collectors import (
    BUILD_DIRECTORY,
    EPOCH_SECONDS,
    REPLICA_COUNT,
    Collectors,
    measure_command,
    run_collectors,
)
from measure_collector import print_figure

EPOCHS_PER_WRITER = 200
SEARCH_COUNT = 5
END_FRAME_BYTES = 8


def write_epochs(collectors: Collectors, epochs: range) -> None:
    """All replicas get hard links to the same files."""
    with tempfile.TemporaryDirectory(dir=collectors.directory) as directory:
        sizes = [epochs.start, len(epochs), collectors.router_count]
        measure_command([BUILD_DIRECTORY / "write_epochs", directory, *sizes])
        for index in range(REPLICA_COUNT):
            target = collectors.get_data_directory(index) / "epochs"
            shutil.copytree(
                Path(directory, "epochs"), target, copy_function=os.link, dirs_exist_ok=True
            )


def measure_search_seconds(collectors: Collectors, host_number: int) -> float:
    config_path = collectors.get_config_path()
    address = tomllib.loads(config_path.read_text())["collector"][0]["api_address"]
    token = (config_path.parent / "operator/api.token").read_text().strip()
    request = urllib.request.Request(
        f"https://{address}/v1/flows/shard?from=16d&address=192.0.2.{host_number}",
        headers={"Authorization": f"Bearer {token}"},
    )
    context = ssl.create_default_context(cafile=config_path.parent / "ca.crt")
    start = time.monotonic()
    with urllib.request.urlopen(request, context=context) as response:
        if len(response.read()) != END_FRAME_BYTES:
            raise SystemExit("the search returned rows")
    return time.monotonic() - start


def measure_searches(arguments: argparse.Namespace, directory: Path) -> None:
    collectors = Collectors(directory, arguments.routers)
    if not collectors.get_data_directory(0).exists():
        end = int(time.time()) // EPOCH_SECONDS
        starts = range(end - arguments.epochs, end, EPOCHS_PER_WRITER)
        parts = [range(start, min(start + EPOCHS_PER_WRITER, end)) for start in starts]
        with ThreadPoolExecutor(os.cpu_count()) as executor:
            list(executor.map(lambda epochs: write_epochs(collectors, epochs), parts))
    with run_collectors(directory, arguments.routers) as collectors:
        collectors.wait_until_ready()
        epochs = sorted(map(int, os.listdir(collectors.get_data_directory(0) / "epochs")))
        collectors.wait_for_cache_files(0, epochs[::-1][: arguments.epochs], "address.filter")
        seconds = []
        for index in range(SEARCH_COUNT):
            seconds.append(measure_search_seconds(collectors, index))
            print(f"search {index}: {seconds[-1]:.2f} s", flush=True)
        print_figure("search with all epoch filters", seconds, "wall s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="keep the data here for later runs")
    parser.add_argument("--routers", type=int, default=400)
    parser.add_argument("--epochs", type=int, default=21_600)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        measure_searches(arguments, arguments.directory or Path(directory))


if __name__ == "__main__":
    main()
