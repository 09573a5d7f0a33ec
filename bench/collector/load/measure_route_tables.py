"""Time imports of BGP tables, and queries with and without their fields."""

import argparse
import ipaddress
import json
import random
import shutil
import statistics
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from collectors import EPOCH_SECONDS, PROGRAM, Collectors, measure_command
from mrt_dumps import (
    Prefix,
    Route,
    change_table,
    encode_dump,
    encode_records,
    generate_table,
    make_route,
)
from stored_history import (
    EPOCHS_PER_HOUR,
    StoredHistory,
    add_history_options,
    open_history,
    wait_until_idle,
)

DUMP_INTERVAL_SECONDS = 4 * 3600
REPEAT_COUNT = 3
SCAN_FILTER = "packets > 0"  # Holds for every flow, but no rollup can evaluate it.
QUERIES = {
    "dst_port": ["--group-by=dst_port", "--filter", SCAN_FILTER],
    "src_addr/16/16": ["--group-by=src_addr/16/16", "--filter", SCAN_FILTER],
    "src_as": ["--group-by=src_as", "--filter", SCAN_FILTER],
    "dst_as": ["--group-by=dst_as", "--filter", SCAN_FILTER],
    "dst_prefix": ["--group-by=dst_prefix", "--filter", SCAN_FILTER],
    "dst_as_path": ["--group-by=dst_as_path", "--filter", SCAN_FILTER],
    "dst_port where path-as": ["--group-by=dst_port", "--filter", "dst path-as 1"],
    "src_as from rollups": ["--group-by=src_as"],
    "src_addr/16/16 from rollups": ["--group-by=src_addr/16/16"],
}


def import_tables(
    collectors: Collectors, end_time: int, arguments: argparse.Namespace
) -> dict[Prefix, Route]:
    """Return the last table, which has `end_time`."""
    generator = random.Random(arguments.seed)
    table = generate_table(generator, arguments.routes)
    changed = set(table)
    records: dict[Prefix, bytes] = {}
    path = collectors.directory / "rib"
    seconds, cpu_seconds, stored_bytes = [], [], []
    for age in reversed(range(arguments.tables)):
        routes = [(prefix, [table[prefix]]) for prefix in changed if prefix in table]
        peer_table, *encoded = encode_records(end_time, routes)
        records |= {prefix: record for (prefix, _), record in zip(routes, encoded)}
        path.write_bytes(peer_table + b"".join(map(records.__getitem__, table)))
        options = ["--time", end_time - age * DUMP_INTERVAL_SECONDS, "--format=json"]
        options += ["--config", collectors.get_config_path()]
        result = measure_command([PROGRAM, "routes", "import", path, *options])
        seconds.append(result.wall_seconds)
        cpu_seconds.append(result.cpu_seconds)
        stored_bytes.append(json.loads(result.output)[0]["stored_bytes"])
        changed = change_table(generator, table, arguments.change_share) if age else set()
    print(
        f"import of {path.stat().st_size / 1e6:.0f} MB: {statistics.median(seconds):.1f} s, at most"
        f" {max(seconds):.1f} s, {statistics.median(cpu_seconds):.1f} CPU s in the client\n"
        f"stored: {stored_bytes[0] / 1e6:.2f} MB at first, {sum(stored_bytes) / 1e6:.2f} MB in all",
        flush=True,
    )
    return table


def compute_top_bytes(history: StoredHistory, table: dict[Prefix, Route]) -> list[int]:
    """Those of the origins, from the totals of each source address."""
    options = ["--from=30d", "--group-by=src_addr", "--format=jsonl"]
    lengths = sorted({(bit_count, length) for bit_count, _, length in table}, reverse=True)
    totals: Counter[int] = Counter()
    for row in history.collectors.measure_query(options).parse_rows():
        address = ipaddress.ip_address(row["src_addr"])
        routes = (
            table.get((bits, int(address) >> bits - length << bits - length, length))
            for bits, length in lengths
            if bits == address.max_prefixlen
        )
        route = next(filter(None, routes), None)
        totals[route.segments[-1][1][-1] if route else 0] += row["bytes"]
    return [total for _, total in totals.most_common(10)]


def measure_queries(history: StoredHistory, form: str, expected: list[int]) -> None:
    """The period has every table."""
    wait_until_idle(history.collectors.process_id)
    flow_count = history.epoch_count * history.router_count * history.record_count
    for name, options in QUERIES.items():
        options = ["--from=30d", "--top=10", "--format=jsonl", *options]
        results = [history.collectors.measure_query(options) for _ in range(REPEAT_COUNT + 1)]
        byte_counts = [row["bytes"] for row in results[-1].parse_rows()]
        if name.startswith("src_as") and byte_counts != expected:
            raise SystemExit(f"{name} gave {byte_counts}, expected {expected}")
        seconds = statistics.median(result.wall_seconds for result in results[1:])
        cpu_seconds = statistics.median(result.cpu_seconds for result in results[1:])
        print(
            f"{form}, {name}: {seconds:.2f} s, first {results[0].wall_seconds:.2f} s,"
            f" {cpu_seconds / flow_count * 1e9:.1f} CPU ns per flow",
            flush=True,
        )


def list_runs(collectors: Collectors) -> list[Path]:
    return list(collectors.get_data_directory(0).glob("runs/*.run"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_history_options(parser)
    parser.add_argument("--routes", type=int, default=1_000_000)
    parser.add_argument("--tables", type=int, default=42, help="four hours apart")
    parser.add_argument("--change-share", type=float, default=0.02, help="between two tables")
    parser.set_defaults(routers=12, records=20_000)
    arguments = parser.parse_args()
    history = open_history(arguments)
    collectors = history.collectors
    with ExitStack() as stack:
        for index in (1, 0):
            collectors.process_id = stack.enter_context(collectors.run_replica(index))
        # The first import needs three replicas, and so does compaction.
        with collectors.run_replica(2):
            collectors.wait_until_healthy()
            path = collectors.directory / "first-rib"
            path.write_bytes(encode_dump(1_000_000_000, {(32, 0, 0): make_route(1)}))
            measure_command(
                [PROGRAM, "routes", "import", path, "--config", collectors.get_config_path()]
            )
        table = import_tables(collectors, history.first_epoch * EPOCH_SECONDS, arguments)
        expected = compute_top_bytes(history, table)
        if list_runs(collectors):
            raise SystemExit("the batches have been compacted too early; use more records")
        measure_queries(history, "batches", expected)
        stack.enter_context(collectors.run_replica(2))
        while len(list_runs(collectors)) < history.epoch_count // EPOCHS_PER_HOUR:
            wait_until_idle(collectors.process_id)
        measure_queries(history, "runs", expected)
    shutil.rmtree(arguments.directory)


if __name__ == "__main__":
    main()
