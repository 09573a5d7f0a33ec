"""Time searches and aggregations of old epochs, with a cold and with a warm page cache."""

import argparse
import json
import random
import statistics
import struct
import subprocess
import time
from collections import Counter
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory

from collectors import REPLICA_COUNT, ApiConnection, Collectors, Measurement, read_cpu_seconds
from stored_history import (
    EPOCHS_PER_HOUR,
    GROUPING_NAMES,
    SEARCH_NAMES,
    StoredHistory,
    add_history_options,
    evict_cached_pages,
    open_history,
    read_disk_bytes,
    wait_until_idle,
)

WARM_REPEATS = 3
BLOCK_EPOCH_COUNT = 64
PART_EPOCH_COUNT = 960  # Whole hours and whole blocks.
SCAN_FILTER = "filter=packets+%3E+0"  # Holds for every flow, but no rollup can evaluate it.


def encode_as_table() -> bytes:
    """Return 75,000 autonomous systems in 450,000 ranges, in the form that the command sends."""
    generator = random.Random(1)
    parts = [b"FSAS\1\0\0\0"]
    for ip_version, layout, starts, count in (
        (4, ">I", range(0, 1 << 32, 256), 400_000),
        (6, ">I12x", range(1 << 29, 1 << 30), 50_000),
    ):
        for start in sorted(generator.sample(starts, count)):
            as_number = struct.pack("<I", generator.randrange(1, 75_000))
            parts.append(bytes([ip_version]) + struct.pack(layout, start) + as_number)
    return b"".join(parts)


def list_targets(history: StoredHistory) -> dict[str, str]:
    queries = {name: f"address={text}" for name, text in zip(SEARCH_NAMES, history.addresses)}
    for field in ("protocol", "dst_port", "src_addr", "src_as"):
        queries[field] = f"group_by={field}&top=10"
    for field in ("dst_port", "src_as", "dst_as"):
        queries[f"{field}:scan"] = f"group_by={field}&top=10&{SCAN_FILTER}"
    prefixes = {name: f"/v1/flows?format=csv&{query}&" for name, query in queries.items()}
    prefixes |= {"links": "/v1/links?format=csv&limit=10&", "coverage": "/v1/coverage?"}
    return {
        name: prefix + history.format_period(name.partition(":")[0])
        for name, prefix in prefixes.items()
    }


def check_response(history: StoredHistory, name: str, response: Measurement) -> int:
    """Return the number of rows, or of epochs for the coverage."""
    if name == "coverage":
        count: int = json.loads(response.output)["reported_epoch_count"]
        if count != history.epoch_count:
            raise SystemExit(f"the coverage has {count} epochs, expected {history.epoch_count}")
        return count
    header, *rows = (line.split(",") for line in response.output.splitlines())
    if (answer_name := name.partition(":")[0]) in SEARCH_NAMES + GROUPING_NAMES:
        history.check_answer(answer_name, [int(row[header.index("bytes")]) for row in rows])
    return len(rows)


def wait_for_derived_data(history: StoredHistory) -> float:
    """Return the CPU seconds of replica 0, which must be running."""
    collectors = history.collectors
    end_epoch = history.first_epoch + history.epoch_count
    hours = range(end_epoch - 1, history.first_epoch - 1, -EPOCHS_PER_HOUR)
    # Later blocks may not have ended.
    blocks = range(history.first_epoch | BLOCK_EPOCH_COUNT - 1, end_epoch, BLOCK_EPOCH_COUNT)
    names = [f"{epoch}/cache/coverage-block" for epoch in blocks]
    for kind in ("flows.run", "address.rollup", "flow.rollup", "traffic.rollup"):
        names += [f"{epoch}/cache/hour.{kind}" for epoch in hours]
    for name in names:
        while not (collectors.get_data_directory(0) / "epochs" / name).exists():
            read_cpu_seconds(collectors.process_id)  # Fails if the process has ended.
            time.sleep(0.2)
    return read_cpu_seconds(collectors.process_id)


def link_epochs(source: Collectors, epochs: range, target: Collectors) -> None:
    """Give each replica of `target` hard links to the files of replica 0 of `source`."""
    paths = [source.get_data_directory(0) / f"epochs/{epoch}" for epoch in epochs]
    for index in range(REPLICA_COUNT):
        (directory := target.get_data_directory(index) / "epochs").mkdir(
            parents=True, exist_ok=True
        )
        subprocess.run(["cp", "-alf", *filter(Path.exists, paths), directory], check=True)


def derive_in_parallel(history: StoredHistory) -> None:
    """A replica indexes with one thread, so each part of a long period gets its own deployment."""
    epochs = range(history.first_epoch, history.first_epoch + history.epoch_count)
    parts = {}
    with TemporaryDirectory(dir=history.collectors.directory) as directory, ExitStack() as stack:
        for first in range(
            epochs.start - epochs.start % PART_EPOCH_COUNT, epochs.stop, PART_EPOCH_COUNT
        ):
            period = range(max(first, epochs.start), min(first + PART_EPOCH_COUNT, epochs.stop))
            collectors = Collectors(Path(directory, str(first)), history.router_count)
            link_epochs(history.collectors, range(period.start - 1, period.stop), collectors)
            collectors.initialize_deployment()
            parts[period] = replace(
                history,
                collectors=collectors,
                sites=None,
                first_epoch=period.start,
                epoch_count=len(period),
            )
            stack.enter_context(parts[period].run_replicas())
        for part in parts.values():
            wait_for_derived_data(part)
        stack.close()
        for period, part in parts.items():
            link_epochs(part.collectors, period, history.collectors)


def wait_for_indexes(history: StoredHistory) -> None:
    collectors = history.collectors
    directory = collectors.get_data_directory(0) / "epochs"
    if history.epoch_count > 2 * EPOCHS_PER_HOUR and not any(directory.glob("*/cache")):
        derive_in_parallel(history)
    with history.run_replicas():
        print(f"derived data: {wait_for_derived_data(history):.1f} CPU s", flush=True)
        collectors.measure_request(list_targets(history)["absent"])  # Saves the coverage.
        wait_until_idle(collectors.process_id)
    sizes: Counter[str] = Counter()
    for path in directory.rglob("*.*"):
        sizes["batches" if path.suffix == ".objects" else path.name] += path.stat().st_size
    flow_count = history.epoch_count * history.router_count * history.record_count
    print("bytes per flow:", {name: round(size / flow_count, 3) for name, size in sizes.items()})


def measure_target(history: StoredHistory, name: str, target: str, drops_inodes: bool) -> None:
    """The replicas are started anew, because mapped pages cannot be evicted."""
    collectors = history.collectors
    body = encode_as_table() if "_as" in name else None
    target += f"&as_table_bytes={len(body)}" if body else ""
    with history.run_replicas():
        wait_until_idle(collectors.process_id)
        evict_cached_pages(collectors.get_data_directory(0))
        if drops_inodes:
            Path("/proc/sys/vm/drop_caches").write_text("3")
        connection = ApiConnection(collectors.get_config_path())
        disk_bytes = -read_disk_bytes(collectors.process_id)
        cold = connection.measure_request(target, body)
        disk_bytes += read_disk_bytes(collectors.process_id)
        cpu_seconds = -read_cpu_seconds(collectors.process_id)
        warm = [connection.measure_request(target, body) for _ in range(WARM_REPEATS)]
        cpu_seconds += read_cpu_seconds(collectors.process_id)
    (row_count,) = {check_response(history, name, response) for response in (cold, *warm)}
    warm_seconds = statistics.median(measurement.wall_seconds for measurement in warm)
    print(
        f"{name}: {row_count} rows, cold {cold.wall_seconds * 1e3:.1f} ms {disk_bytes >> 10} KiB, "
        f"warm {warm_seconds * 1e3:.1f} ms {cpu_seconds / WARM_REPEATS * 1e3:.0f} CPU ms",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_history_options(parser)
    parser.add_argument("--queries", nargs="*", help="names as printed; the default is all")
    parser.add_argument("--no-wait", action="store_true", help="do not wait for the hours' files")
    parser.add_argument(
        "--drop-caches", action="store_true", help="also evict inodes, on the whole machine"
    )
    arguments = parser.parse_args()
    history = open_history(arguments)
    if not arguments.no_wait:
        wait_for_indexes(history)
    targets = list_targets(history)
    for name in targets if arguments.queries is None else arguments.queries:
        measure_target(history, name, targets[name], arguments.drop_caches)


if __name__ == "__main__":
    main()
