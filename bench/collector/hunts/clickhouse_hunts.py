"""Time the hunts in ClickHouse, on a table by source with a projection by destination.

The data set must have the form `rows`. ClickHouse runs inside a Node.js process, so its times
include neither a process start nor a connection.
"""

import argparse
import ipaddress
from collections.abc import Callable
from pathlib import Path

from collectors import Measurement
from hunt_history import HuntHistory, add_hunt_options, open_hunt_history
from measure_clickhouse import open_session
from stored_history import evict_cached_pages

COLUMNS = (
    "epoch UInt32, src_addr IPv6, dst_addr IPv6, src_port UInt16, dst_port UInt16, "
    "protocol UInt8, tcp_flags UInt8, previous UInt16, router UInt16, next UInt16, "
    "version UInt32, packets UInt64, bytes UInt64, first_us Int64, duration_us UInt32"
)
TOTALS = "count() AS flows, sum(packets), sum(bytes) AS total_bytes"


def load_table(measure_statement: Callable[[str], Measurement], rows_directory: Path) -> None:
    columns = ", ".join(
        f"{column} CODEC({'' if 'IPv6' in column else 'T64, '}ZSTD(1))"
        for column in COLUMNS.split(", ")
    )
    for statement in (
        f"CREATE TABLE flows ({columns}, PROJECTION by_destination "
        "(SELECT * ORDER BY dst_addr, src_addr, epoch)) "
        "ENGINE MergeTree ORDER BY (src_addr, dst_addr, epoch)",
        f"INSERT INTO flows SELECT * FROM file('{rows_directory}/*', RowBinary, '{COLUMNS}') "
        "SETTINGS max_insert_threads = 16",
        "OPTIMIZE TABLE flows FINAL",
    ):
        measure_statement(statement)


def make_statement(history: HuntHistory, name: str) -> str:
    """Each endpoint has a query of its own, because only then does each use its order."""
    if name == "port":
        return (
            f"SELECT src_addr, uniqExact(dst_addr), {TOTALS} FROM flows WHERE dst_port = 23 "
            "GROUP BY src_addr"
        )
    if name == "large_flows":
        return "SELECT * FROM flows WHERE bytes > 100000000"
    if name in history.prefixes:
        network = ipaddress.ip_network(history.prefixes[name])
        test = f"BETWEEN toIPv6('::ffff:{network[0]}') AND toIPv6('::ffff:{network[-1]}')"
    else:
        list_file = f"file('{history.get_list_path(name)}', LineAsString)"
        test = f"IN (SELECT toIPv6('::ffff:' || line) FROM {list_file})"
    rows = (
        f"SELECT * FROM flows WHERE src_addr {test} UNION ALL "
        f"SELECT * FROM flows WHERE dst_addr {test} AND NOT src_addr {test}"
    )
    if name in ("busy_server", "net16"):
        return f"SELECT epoch, protocol, {TOTALS} FROM ({rows}) GROUP BY epoch, protocol"
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_hunt_options(parser)
    parser.add_argument("--npm-directory", type=Path, required=True, help="has node_modules/chdb")
    parser.add_argument("--threads", type=int, default=8)
    arguments = parser.parse_args()
    history = open_hunt_history(arguments)
    directory = history.collectors.directory / "clickhouse"
    if not directory.exists():
        with open_session(arguments.npm_directory, directory) as measure_statement:
            load_table(measure_statement, directory.with_name("rows"))
    output_path = directory.with_name("answer.csv")
    with open_session(arguments.npm_directory, directory) as measure_statement:
        size = measure_statement("SELECT sum(bytes) / sum(rows) FROM system.parts WHERE active")
        print(f"bytes per flow: {float(size.output):.1f}")
        # Its caches of query conditions would keep results between the runs.
        measure_statement(f"SET max_threads = {arguments.threads}, use_query_condition_cache = 0")
        measure_statement(make_statement(history, "beacon"))  # Loads the primary indexes.
        for name in arguments.hunts:
            seconds = []
            for _ in range(arguments.repeats):
                evict_cached_pages(directory)
                result = measure_statement(f"{make_statement(history, name)} FORMAT CSVWithNames")
                output_path.write_text(result.output.replace("total_bytes", "bytes", 1))
                history.check_answer(name, output_path)
                seconds.append(f"{result.wall_seconds:.3f}")
            print(f"{name}:", *seconds, flush=True)


if __name__ == "__main__":
    main()
