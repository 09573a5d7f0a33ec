"""Imports backdated route tables, and checks which table each query has used.

Table number N gives every address the origin AS N, so an answer names its table.
"""

import random
import sys
from pathlib import Path

from .clients import Clients
from .commands import CommandRunner
from .history import History, Operation, Setup
from .index_checks import sum_groups
from .order_checks import Results
from .retention_checks import list_final_answers

sys.path.append(str(Path(__file__).resolve().parents[2] / "bench/collector/load"))
from mrt_dumps import encode_dump, make_route, parse_prefix  # noqa: E402

PREFIXES = ("0.0.0.0/1", "128.0.0.0/1", "::/1", "8000::/1")
IMPORT_SECONDS = (0.5, 4)
RECENT_EPOCH_COUNT = 4


class RouteImporter:
    """Its operations have the table's first epoch as `epoch`, and its number as `argument`."""

    def __init__(self, runner: CommandRunner, setup: Setup) -> None:
        self._runner = runner
        self._setup = setup
        self._table_count = 0

    def import_table(self, epoch: int) -> Operation:
        self._table_count += 1
        routes = dict.fromkeys(map(parse_prefix, PREFIXES), make_route(self._table_count))
        path = self._runner.directory / "routes.mrt"
        path.write_bytes(encode_dump(self._setup.get_start_us(epoch) // 10**6, routes))
        operation = self._runner.run_command("route_import", "routes", "import", str(path))
        operation.epoch, operation.argument = epoch, str(self._table_count)
        return operation

    def run_importer(self, clients: Clients) -> None:
        while not clients.stop_event.wait(random.uniform(*IMPORT_SECONDS)):
            self.import_table(clients.get_open_epoch() - random.randrange(RECENT_EPOCH_COUNT))


def check_route_tables(history: History) -> Results:
    """An answer uses one table, and no table that was confirmed or read earlier supersedes it."""
    imports = {int(row.argument): row for row in history.operations if row.kind == "route_import"}
    answers = [answer for answer in history.list_answers("route_groups") if answer.body["rows"]]
    visible_times_us = {key: row.end_us for key, row in imports.items() if row.status == 200}
    for answer in answers:
        number = answer.body["rows"][0]["src_as"]
        visible_times_us[number] = min(visible_times_us.get(number, answer.end_us), answer.end_us)
    for answer in answers:
        numbers = [row["src_as"] for row in answer.body["rows"]]
        used = imports.get(numbers[0])
        if len(numbers) > 1 or not used or used.epoch > answer.epoch:
            yield f"{answer} has the tables {numbers}"
            continue
        # A failed import can take effect at any later time.
        violations = (
            f"{answer} has table {numbers[0]}, which table {number} supersedes"
            for number, other in imports.items()
            if visible_times_us.get(number, answer.start_us) < answer.start_us
            and other.epoch <= answer.epoch
            and (
                other.epoch > used.epoch
                or (other.epoch == used.epoch and number > numbers[0] and used.status == 200)
            )
        )
        yield next(violations, None)


def check_route_totals(history: History) -> Results:
    """After recovery, the groups by origin AS add up to the epoch's total."""
    totals = {row.epoch: row for row in list_final_answers(history) if row.kind == "epoch_total"}
    for answer in history.list_answers("route_groups"):
        is_comparable = answer.epoch in totals and not history.setup.may_be_expired(answer)
        if is_comparable and answer.start_us >= history.recovery_us:
            actual = sum_groups(answer.body["rows"], [])
            expected = sum_groups(totals[answer.epoch].body["rows"], [])
            yield None if actual == expected else f"{answer} has {actual}, expected {expected}"
