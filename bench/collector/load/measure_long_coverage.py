"""Time the coverage of a whole retention period, on a restarted and on a replaced replica."""

import argparse
import json
import os
import shutil
import ssl
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path
from typing import Any

from collectors import BUILD_DIRECTORY, EPOCH_SECONDS, Collectors, measure_command, run_collectors
from measure_collector import print_figure

WARM_REQUEST_COUNT = 5
START_POLL_COUNT = 3000


def fetch_json(collectors: Collectors, path: str) -> Any:
    """Ask replica 0 alone, whereas the command-line clients would fail over."""
    config_path = collectors.get_config_path()
    address = tomllib.loads(config_path.read_text())["collector"][0]["api_address"]
    token = (config_path.parent / "operator/api.token").read_text().strip()
    context = ssl.create_default_context(cafile=config_path.parent / "ca.crt")
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    opener.addheaders = [("Authorization", f"Bearer {token}")]
    with opener.open(f"https://{address}{path}") as response:
        return json.load(response)


def wait_until_healthy(collectors: Collectors) -> None:
    for _ in range(START_POLL_COUNT):
        try:
            if fetch_json(collectors, "/v1/replica")["state"] == "healthy":
                return
        except OSError:
            pass  # It does not listen yet.
        time.sleep(0.02)
    raise SystemExit("replica 0 did not become healthy")


def measure_request_seconds(collectors: Collectors, epochs: range) -> float:
    start = time.monotonic()
    period = fetch_json(collectors, f"/v1/coverage?epoch={epochs.start}&epoch_count={len(epochs)}")
    seconds = time.monotonic() - start
    if (totals := (period["record_count"], period["byte_coverage"])) != (len(epochs), 0.5):
        raise SystemExit(f"record_count and byte_coverage are {totals}")
    return seconds


def measure_replica(name: str, directory: Path, router_count: int, epochs: range) -> None:
    with run_collectors(directory, router_count) as collectors:
        wait_until_healthy(collectors)
        print_figure(f"{name}, first", [measure_request_seconds(collectors, epochs)], "wall s")
        seconds = [measure_request_seconds(collectors, epochs) for _ in range(WARM_REQUEST_COUNT)]
        print_figure(f"{name}, later", seconds, "wall s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--routers", type=int, default=400)
    parser.add_argument("--epochs", type=int, default=21_600)
    parser.add_argument("--gaps", type=int, default=20, help="per epoch")
    arguments = parser.parse_args()
    end_epoch = int(time.time()) // EPOCH_SECONDS
    epochs = range(end_epoch - arguments.epochs, end_epoch)
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        first, *others = map(Collectors(directory, arguments.routers).get_data_directory, range(3))
        sizes = [epochs.start, len(epochs), arguments.routers, arguments.gaps]
        measure_command([BUILD_DIRECTORY / "write_summaries", first, *sizes])
        for other in others:
            shutil.copytree(first / "epochs", other / "epochs", copy_function=os.link)
        measure_replica("restarted", directory, arguments.routers, epochs)
        # A replaced replica restores objects, but no caches.
        for cache_directory in list(first.glob("epochs/*/cache")):
            shutil.rmtree(cache_directory)
        measure_replica("replaced", directory, arguments.routers, epochs)


if __name__ == "__main__":
    main()
