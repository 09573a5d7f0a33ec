"""Times the long-term totals of a generated year, through the CLI and the web page. Not a test."""

import argparse
import json
import os
import shutil
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from browser import start_browser
from cluster_support import PROGRAM, wait_until
from collector_processes import CollectorProcesses
from collectors import measure_command, read_cpu_seconds

REPEAT_COUNT = 3
KINDS = ["links", "ports", "matrix", "protocols", "dst_ports", "src_prefixes"]
REQUESTS = [
    *(
        [*([] if kind == "matrix" else ["--" + kind.replace("_", "-")]), f"--interval={interval}"]
        for kind in KINDS
        for interval in ("all", "1d")
    ),
    ["--links", "--interval=1h"],
    ["--links", "--interval=5m"],
    ["--links", "--interval=1h", "--match=r7"],
    ["--links", "--interval=all", "--limit=100000"],
]


def evict_files(directory):
    os.sync()
    for path in directory.glob("epochs/*/**/*"):
        if path.is_file():
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_requests(collectors, process_id, period):
    for options in REQUESTS:
        command = [PROGRAM, "matrix", period, "--format=csv", *options]
        command += collectors.get_client_options(0)
        evict_files(collectors.get_data_directory(0))
        cold = measure_command(command)
        start_cpu_seconds = read_cpu_seconds(process_id)
        seconds = [measure_command(command).wall_seconds for _ in range(REPEAT_COUNT)]
        cpu_seconds = (read_cpu_seconds(process_id) - start_cpu_seconds) / REPEAT_COUNT
        print(
            f"{' '.join(options)}: {len(cold.output.splitlines()) - 1} rows, "
            f"cold {cold.wall_seconds:.2f} s, then {min(seconds):.2f} to {max(seconds):.2f} s "
            f"and {cpu_seconds:.1f} CPU s",
            flush=True,
        )


def measure_page(collectors, screenshot_path):
    directory = collectors.get_config_path().parent
    url = collectors.get_client_options(0)[-1]
    with start_browser(collectors.directory, directory / "ca.crt") as page:
        page.open_url(url, view="billing")
        page.sign_in((directory / "operator/api.token").read_text().strip())
        for kind in reversed(KINDS):
            start = time.monotonic()
            page.open_url(url, view="capacity", capacity_kind="" if kind == "links" else kind)
            page.wait_for_text("#capacity-chart", "95th percentile")
            print(f"web page, {kind}: {time.monotonic() - start:.2f} s", flush=True)
        if screenshot_path:
            page.browser.save_screenshot(screenshot_path)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--routers", type=int, default=400)
    parser.add_argument("--days", type=int, default=366)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--screenshot", help="A PNG file for the capacity view")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        collectors = CollectorProcesses(Path(directory), options.routers)
        collectors.initialize_deployment()
        first, *others = map(collectors.get_data_directory, range(3))
        sizes = [options.days, options.routers, options.seed]
        per_day = measure_command([PROGRAM.with_name("write_totals"), first, *sizes]).output
        print("per year:", {name: 365 * value for name, value in json.loads(per_day).items()})
        for other in others:
            shutil.copytree(first, other, copy_function=os.link)
        # The daily scrub would fill the page cache.
        replicas = [
            collectors.run_replica(index, "--scrub-bytes-per-second=1MB") for index in range(3)
        ]
        process_id, *_ = map(stack.enter_context, replicas)
        wait_until(lambda: collectors.try_client("matrix", "--protocols", "--from=2d"), 120, 0.5)
        measure_requests(collectors, process_id, f"--from={options.days - 1}d")
        measure_page(collectors, options.screenshot)
        print("load:", os.getloadavg())


if __name__ == "__main__":
    main()
