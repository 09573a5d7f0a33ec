"""A data set of skewed flows on three replicas, with the hunts and their expected answers."""

import argparse
import json
import os
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from collectors import BUILD_DIRECTORY, EPOCH_SECONDS, REPLICA_COUNT, Collectors, measure_command
from stored_history import EPOCHS_PER_HOUR

WRITER = BUILD_DIRECTORY / "write_hunt_history"
ROW_HUNTS = ("beacon", "command_server", "net24", "list10000", "list100000", "large_flows")
GROUP_HUNTS = ("busy_server", "net16", "port")


@dataclass
class HuntHistory:
    collectors: Collectors
    first_epoch: int
    epoch_count: int
    flow_count: int
    prefixes: dict[str, str]
    totals: dict[str, list[int]]  # The flows and bytes of each hunt.
    cpu_seconds: dict[str, float]  # Of each step of compaction.
    epoch_run_bytes: int = 0

    def get_list_path(self, name: str) -> Path:
        return self.collectors.directory / f"{name}.txt"

    def check_answer(self, name: str, output_path: Path) -> None:
        """The output is CSV with a header."""
        totals = [0, 0]
        with output_path.open() as output:
            header = next(output).rstrip().replace('"', "").split(",")
            bytes_index = header.index("bytes")
            flows_index = header.index("flows") if name in GROUP_HUNTS else None
            for line in output:
                cells = line.split(",")
                totals[0] += 1 if flows_index is None else int(cells[flows_index])
                totals[1] += int(cells[bytes_index])
        if totals != self.totals.get(name, [0, 0]):
            raise SystemExit(f"{name} gave {totals}, expected {self.totals.get(name)}")


def add_hunt_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("directory", type=Path, help="a later run reuses the data in it")
    parser.add_argument("--routers", type=int, default=400)
    parser.add_argument("--records", type=int, default=12_000_000, help="per epoch")
    parser.add_argument("--epochs", type=int, default=EPOCHS_PER_HOUR)
    parser.add_argument("--form", choices=("runs", "batches", "rows"), default="runs")
    parser.add_argument("--writer-threads", type=int, default=os.cpu_count())
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--hunts", nargs="*", default=ROW_HUNTS + GROUP_HUNTS)
    parser.add_argument("--repeats", type=int, default=3)


def open_hunt_history(arguments: argparse.Namespace) -> HuntHistory:
    """Write the data set unless it exists. It ends with an hour. The replicas share its files."""
    collectors = Collectors(arguments.directory.resolve(), arguments.routers)
    description_path = collectors.directory / "history.json"
    if not description_path.exists():
        (collectors.directory / "rows").mkdir(parents=True)
        collectors.initialize_deployment()
        end_epoch = (int(time.time()) // EPOCH_SECONDS // EPOCHS_PER_HOUR - 1) * EPOCHS_PER_HOUR
        period = {"first_epoch": end_epoch - arguments.epochs, "epoch_count": arguments.epochs}
        source = collectors.get_data_directory(0)
        options = [arguments.form, arguments.writer_threads, arguments.seed, *period.values()]
        command = [WRITER, source, *options, arguments.routers, arguments.records]
        (results,) = measure_command(command).parse_rows()
        for index in range(1, REPLICA_COUNT):
            subprocess.run(["cp", "-al", source, collectors.get_data_directory(index)], check=True)
        description_path.write_text(json.dumps(period | results))
    return HuntHistory(collectors, **json.loads(description_path.read_text()))
