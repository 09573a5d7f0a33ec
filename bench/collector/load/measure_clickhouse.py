"""Time ClickHouse on the flows of measure_long_search.py, in tables sorted by each address.

It runs in a Node.js process, from the package that `npm install chdb` provides.
"""

import argparse
import json
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from collectors import Measurement
from measure_sorted_parquet import (
    COLUMNS_BY_TYPE,
    WARM_REPEATS,
    list_statements,
    print_checked_times,
)
from stored_history import add_history_options, evict_cached_pages, open_history

TYPE_NAMES = {
    "UTINYINT": "UInt8",
    "USMALLINT": "UInt16",
    "UINTEGER": "UInt32",
    "UBIGINT": "UInt64",
    "BIGINT": "Int64",
}
SESSION_SCRIPT = """
const session = new (require("chdb").Session)(process.argv[1]);
require("readline").createInterface({ input: process.stdin }).on("line", (statement) => {
  const start = performance.now();
  const output = session.query(statement, "CSV");
  console.log(JSON.stringify([output, 0, (performance.now() - start) / 1e3]));
});"""


@contextmanager
def open_session(npm_directory: Path, directory: Path) -> Iterator[Callable[[str], Measurement]]:
    command = ["node", "-e", SESSION_SCRIPT, str(directory)]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, cwd=npm_directory, stdin=pipe, stdout=pipe, text=True) as node:

        def measure_statement(statement: str) -> Measurement:
            print(statement, file=node.stdin, flush=True)
            return Measurement(*json.loads(next(iter(node.stdout or ()))))

        yield measure_statement


def load_tables(measure_statement: Callable[[str], Measurement], parquet_directory: Path) -> None:
    columns = ", ".join(
        f"{name} {TYPE_NAMES[type_name]}"
        for type_name, names in COLUMNS_BY_TYPE
        for name in names.split()
    )
    for name in ("src", "dst"):
        for statement in (
            f"CREATE TABLE by_{name} ({columns}) ENGINE MergeTree "
            f"ORDER BY ({name}_high, {name}_low, epoch)",
            f"INSERT INTO by_{name} SELECT * FROM file('{parquet_directory}/by_{name}.parquet') "
            "SETTINGS max_insert_threads = 16",
            f"OPTIMIZE TABLE by_{name} FINAL",
        ):
            measure_statement(statement)
    size = measure_statement("SELECT 2 * sum(bytes) / sum(rows) FROM system.parts WHERE active")
    print(f"both tables: {float(size.output):.1f} bytes per flow")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_history_options(parser)
    parser.add_argument("--npm-directory", type=Path, required=True, help="has node_modules/chdb")
    parser.add_argument("--threads", type=int, default=8)
    arguments = parser.parse_args()
    history = open_history(arguments)
    parquet_directory = history.collectors.directory / "duckdb"
    directory = parquet_directory.with_name("clickhouse")
    if not parquet_directory.exists():
        raise SystemExit(f"{parquet_directory} is missing; run measure_sorted_parquet.py first")
    if not directory.exists():
        with open_session(arguments.npm_directory, directory) as measure_statement:
            load_tables(measure_statement, parquet_directory)
    for name, statement in list_statements(history).items():
        with open_session(arguments.npm_directory, directory) as measure_statement:
            measure_statement(f"SET max_threads = {arguments.threads}")
            for side in ("src", "dst"):  # Loads the primary indexes, which stay in memory.
                measure_statement(f"SELECT count() FROM by_{side} WHERE {side}_high = 1")
            evict_cached_pages(directory)
            cold, *warm = (measure_statement(statement) for _ in range(1 + WARM_REPEATS))
        print_checked_times(history, name, cold, warm)


if __name__ == "__main__":
    main()
