"""Loads flows into DuckDB with integer addresses, and times queries on them."""

import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import takewhile
from pathlib import Path

from collectors import Measurement, measure_command

FLOW_FIELDS = "epoch,src_addr,dst_addr,dst_port,packets,bytes"
CSV_OPTIONS = ["-csv", "-noheader"]
# An address is one 128-bit column in the first table, and two 64-bit columns in the second.
TABLE_LAYOUTS = (
    {"table": "wide", "source": "src", "destination": "dst"},
    {"table": "halves", "source": "src_high, src_low", "destination": "dst_high, dst_low"},
)


def convert_address(text: str) -> int:
    family = socket.AF_INET6 if ":" in text else socket.AF_INET
    return int.from_bytes(socket.inet_pton(family, text), "big")


@dataclass
class DuckDbPeer:
    program: Path
    directory: Path
    thread_count: int

    def get_database_path(self) -> Path:
        return self.directory / "flows.duckdb"

    def run_statements(self, *statements: str) -> Measurement:
        options = [*CSV_OPTIONS, self.get_database_path()]
        return measure_command([self.program, *options, *statements])

    def load_flows(self, csv_path: Path) -> None:
        """`csv_path` has FLOW_FIELDS."""
        flows = f"read_csv('{csv_path}')"
        addresses = self.run_statements(
            f"SELECT src_addr FROM {flows} UNION SELECT dst_addr FROM {flows}"
        ).output.split()
        numbers_path = self.directory / "addresses.csv"
        numbers_path.write_text("".join(f"{text},{convert_address(text)}\n" for text in addresses))
        numbers = f"read_csv('{numbers_path}', columns={{'text': 'TEXT', 'value': 'UHUGEINT'}})"
        halves = ", ".join(
            f"({name} >> 64)::UBIGINT {name}_high, "
            f"({name} & {2**64 - 1}::UHUGEINT)::UBIGINT {name}_low"
            for name in ("src", "dst")
        )
        self.run_statements(
            "CREATE TABLE wide AS SELECT epoch::UINTEGER AS epoch, s.value src, d.value dst, "
            f"dst_port::USMALLINT dst_port, packets, bytes FROM {flows} "
            f"JOIN {numbers} s ON s.text = src_addr JOIN {numbers} d ON d.text = dst_addr",
            f"CREATE TABLE halves AS SELECT * EXCLUDE (src, dst), {halves} FROM wide",
        )

    def measure_new_process(self, statement: str) -> Measurement:
        return self.run_statements("-readonly", f"SET threads = {self.thread_count}", statement)

    @contextmanager
    def open_session(self) -> Iterator[Callable[[str], Measurement]]:
        """Yield a function that times a statement in one process, which keeps its buffer pool."""
        command = [str(self.program), *CSV_OPTIONS, "-readonly", str(self.get_database_path())]
        pipe = subprocess.PIPE
        with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as process:

            def measure_statement(statement: str) -> Measurement:
                start = time.monotonic()
                print(f"{statement};\n.print end", file=process.stdin, flush=True)
                output = "".join(takewhile(lambda line: line != "end\n", process.stdout or ()))
                return Measurement(output, 0, time.monotonic() - start)

            measure_statement(f"SET threads = {self.thread_count}")
            yield measure_statement


def choose_statement(template: str, measure_statement: Callable[[str], Measurement]) -> str:
    """Fill in the table layout with which the query is faster, in the better of two runs."""
    statements = {template.format(**layout) for layout in TABLE_LAYOUTS}
    return min(
        statements, key=lambda text: min(measure_statement(text).wall_seconds for _ in range(2))
    )
