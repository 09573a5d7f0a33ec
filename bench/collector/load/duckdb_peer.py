"""Loads flows into DuckDB with integer addresses, and times queries on them."""

import socket
from dataclasses import dataclass
from pathlib import Path

from collectors import Measurement, measure_command

FLOW_FIELDS = "epoch,src_addr,dst_addr,dst_port,packets,bytes"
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
        options = ["-csv", "-noheader", self.get_database_path()]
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
        return self.run_statements(f"SET threads = {self.thread_count}", statement)

    def measure_repetition_seconds(self, statement: str) -> float:
        """The time of the second execution in one process, whose buffer pool has the table."""
        timed_statement = [statement, "SELECT epoch(now())"]
        output = self.run_statements(
            f"SET threads = {self.thread_count}", *timed_statement * 2
        ).output
        first_end, second_end = (float(line) for line in output.split() if "," not in line)
        return second_end - first_end

    def choose_statement(self, template: str) -> str:
        """Fill in the table layout with which the query is faster."""
        if "{source}" not in template:
            return template.format(**TABLE_LAYOUTS[0])
        statements = [template.format(**layout) for layout in TABLE_LAYOUTS]
        return min(statements, key=lambda text: self.measure_new_process(text).wall_seconds)
