"""Time DuckDB on the flows of measure_long_search.py, as Parquet sorted by each address."""

import argparse
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from collectors import Measurement
from duckdb_peer import DuckDbPeer, convert_address
from stored_history import (
    SEARCH_NAMES,
    WRITER,
    StoredHistory,
    add_history_options,
    evict_cached_pages,
    open_history,
)

WARM_REPEATS = 3
MAX_PART_COUNT = 20
COLUMNS_BY_TYPE = (
    ("UINTEGER", "epoch"),
    ("UBIGINT", "src_high src_low dst_high dst_low"),
    ("USMALLINT", "src_port dst_port"),
    ("UTINYINT", "protocol tcp_flags"),
    ("USMALLINT", "previous router next"),
    ("BIGINT", "packets bytes first_us duration_us"),
)


def write_unsorted_part(history: StoredHistory, peer: DuckDbPeer, epochs: range) -> Path:
    columns = {name: type_name for type_name, names in COLUMNS_BY_TYPE for name in names.split()}
    path = peer.directory / f"part-{epochs.start}.parquet"
    statement = (
        f"SET threads = 2; COPY (FROM read_csv('/dev/stdin', auto_detect=false, header=false, "
        f"columns={columns})) TO '{path}' (COMPRESSION zstd, PARQUET_VERSION v2)"
    )
    workload = [history.seed, epochs.start, len(epochs), history.router_count, history.record_count]
    command = [str(WRITER), "--csv", *map(str, workload)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as writer:
        subprocess.run([peer.program, "-c", statement], stdin=writer.stdout, check=True)
    return path


def write_sorted_files(history: StoredHistory, peer: DuckDbPeer) -> None:
    epochs = range(history.first_epoch, history.first_epoch + history.epoch_count)
    step = -(-len(epochs) // MAX_PART_COUNT)
    parts = [range(first, min(first + step, epochs.stop)) for first in epochs[::step]]
    with ThreadPoolExecutor(MAX_PART_COUNT) as executor:
        paths = list(executor.map(lambda part: write_unsorted_part(history, peer, part), parts))
    for name in ("src", "dst"):
        path = peer.directory / f"by_{name}.parquet"
        peer.run_statements(
            f"COPY (FROM '{peer.directory}/part-*.parquet' "
            f"ORDER BY {name}_high, {name}_low, epoch) "
            f"TO '{path}' (COMPRESSION zstd, PARQUET_VERSION v2)",
            f"CREATE VIEW by_{name} AS FROM '{path}'",
        )
        flow_count = history.epoch_count * history.router_count * history.record_count
        print(f"{path.name}: {path.stat().st_size / flow_count:.1f} bytes per flow")
    for path in paths:
        path.unlink()


def list_statements(history: StoredHistory) -> dict[str, str]:
    """The first column of each result is the bytes."""
    statements = {}
    for name, prefix in zip(SEARCH_NAMES, history.addresses):
        address, _, length = prefix.partition("/")
        first = convert_address(address)
        last = first + (1 << 32 - int(length or 32)) - 1
        test = f"BETWEEN {first << 32} AND {last << 32}" if length else f"= {first << 32}"
        statements[name] = (
            f"SELECT bytes, * FROM by_src WHERE src_high {test} AND src_low = 0 UNION ALL "
            f"SELECT bytes, * FROM by_dst WHERE dst_high {test} AND dst_low = 0 "
            f"AND NOT src_high {test}"
        )
    groupings = {
        "protocol": "protocol",
        "dst_port": "dst_port",
        "src_addr": "src_high, src_low",
        "links": "router, next",
    }
    for name, keys in groupings.items():
        statements[name] = f"SELECT sum(bytes) FROM by_src GROUP BY {keys} ORDER BY 1 DESC LIMIT 10"
    return statements


def print_checked_times(
    history: StoredHistory, name: str, cold: Measurement, warm: list[Measurement]
) -> None:
    for result in (cold, *warm):
        history.check_answer(name, [int(line.split(",")[0]) for line in result.output.splitlines()])
    warm_seconds = statistics.median(measurement.wall_seconds for measurement in warm)
    print(f"{name}: cold {cold.wall_seconds * 1e3:.1f} ms, warm {warm_seconds * 1e3:.1f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_history_options(parser)
    parser.add_argument("--duckdb", type=Path, required=True, help="the command-line program")
    parser.add_argument("--threads", type=int, default=8)
    arguments = parser.parse_args()
    history = open_history(arguments)
    peer = DuckDbPeer(arguments.duckdb, history.collectors.directory / "duckdb", arguments.threads)
    if not peer.directory.exists():
        peer.directory.mkdir()
        write_sorted_files(history, peer)
    for name, statement in list_statements(history).items():
        with peer.open_session() as measure_statement:
            measure_statement("SET parquet_metadata_cache = true")
            evict_cached_pages(peer.directory)
            cold, *warm = (measure_statement(statement) for _ in range(1 + WARM_REPEATS))
        print_checked_times(history, name, cold, warm)


if __name__ == "__main__":
    main()
