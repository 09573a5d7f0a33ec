"""Time searches and aggregations of old epochs, with a cold and with a warm page cache."""

import argparse
import json
import random
import statistics
import struct
import time
from collections import Counter

from collectors import ApiConnection, Measurement, read_cpu_seconds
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


def wait_for_indexes(history: StoredHistory) -> None:
    collectors = history.collectors
    directory = collectors.get_data_directory(0) / "epochs"
    end_epoch = history.first_epoch + history.epoch_count
    with history.run_replicas():
        for epoch in range(end_epoch - 1, history.first_epoch - 1, -EPOCHS_PER_HOUR):
            for name in ("address.index", "flow.rollup", "traffic.rollup"):
                while not (directory / f"{epoch}/cache/hour.{name}").exists():
                    read_cpu_seconds(collectors.process_id)  # Fails if the process has ended.
                    time.sleep(0.2)
        # Later blocks may not have ended.
        for epoch in range(
            history.first_epoch | BLOCK_EPOCH_COUNT - 1, end_epoch, BLOCK_EPOCH_COUNT
        ):
            collectors.wait_for_cache_files(0, [epoch], "coverage-block")
        print(f"derived data: {read_cpu_seconds(collectors.process_id):.1f} CPU s")
        collectors.measure_request(list_targets(history)["absent"])  # Saves the coverage.
        wait_until_idle(collectors.process_id)
    sizes: Counter[str] = Counter()
    for path in directory.rglob("*.*"):
        sizes["batches" if path.suffix == ".objects" else path.name] += path.stat().st_size
    flow_count = history.epoch_count * history.router_count * history.record_count
    print("bytes per flow:", {name: round(size / flow_count, 3) for name, size in sizes.items()})


def measure_target(history: StoredHistory, name: str, target: str) -> None:
    """The replicas are started anew, because mapped pages cannot be evicted."""
    collectors = history.collectors
    body = encode_as_table() if "_as" in name else None
    target += f"&as_table_bytes={len(body)}" if body else ""
    with history.run_replicas():
        wait_until_idle(collectors.process_id)
        evict_cached_pages(collectors.get_data_directory(0))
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
    arguments = parser.parse_args()
    history = open_history(arguments)
    if not arguments.no_wait:
        wait_for_indexes(history)
    targets = list_targets(history)
    for name in targets if arguments.queries is None else arguments.queries:
        measure_target(history, name, targets[name])


if __name__ == "__main__":
    main()
