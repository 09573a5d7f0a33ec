"""Time a compaction, and the reads, repairs and refills of its epochs. Figures are of replica 0."""

import argparse
import fcntl
import os
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from collectors import (
    EPOCH_SECONDS,
    LOADER,
    PROGRAM,
    REPLICA_COUNT,
    measure_command,
    read_cpu_seconds,
)
from hunt_history import HuntHistory, add_hunt_options, open_hunt_history
from stored_history import EPOCHS_PER_HOUR, wait_until_idle

EXPORTED_EPOCH_COUNT = 5


def wait_until(is_done: Callable[[], object]) -> None:
    while not is_done():
        time.sleep(0.05)


class CompactedShard:
    def __init__(self, history: HuntHistory, cores: str | None) -> None:
        self.history = history
        self.collectors = history.collectors
        self.directory = self.collectors.get_data_directory(0)
        self.launcher = ["taskset", "-c", cores] if cores else []
        self.stacks = [ExitStack() for _ in range(REPLICA_COUNT)]
        self.process_ids = [0] * REPLICA_COUNT
        self.middle_epoch = history.first_epoch + EPOCHS_PER_HOUR // 2

    def start_replica(self, index: int) -> None:
        launcher = self.launcher if index == 0 else []
        replica = self.collectors.run_replica(index, "--retention-days", 30, launcher=launcher)
        self.process_ids[index] = self.stacks[index].enter_context(replica)

    @contextmanager
    def measure_step(self, name: str) -> Iterator[None]:
        """The CPU time includes the background work that follows the step."""
        start, cpu_seconds = time.monotonic(), read_cpu_seconds(self.process_ids[0])
        yield
        seconds = time.monotonic() - start
        wait_until_idle(self.process_ids[0])
        cpu_seconds = read_cpu_seconds(self.process_ids[0]) - cpu_seconds
        print(f"{name}: {seconds:.2f} s, {cpu_seconds:.2f} CPU s", flush=True)

    @contextmanager
    def keep_batches(self) -> Iterator[None]:
        """Hold the lock of a backup."""
        with ExitStack() as stack:
            for index in range(REPLICA_COUNT):
                path = self.collectors.get_data_directory(index) / "epochs"
                descriptor = os.open(path, os.O_RDONLY)
                stack.callback(os.close, descriptor)
                fcntl.flock(descriptor, fcntl.LOCK_SH)
            yield

    def run_client(self, *arguments: object, keeps_output: bool = True) -> str:
        config = f"--config={self.collectors.get_config_path()}"
        return measure_command([PROGRAM, *arguments, config], keeps_output).output

    def format_period(self, first: int | None = None, count: int | None = None) -> list[str]:
        first = first or self.history.first_epoch
        end = first + (count or self.history.epoch_count)
        return [f"--from={first * EPOCH_SECONDS}", f"--to={end * EPOCH_SECONDS}"]

    def has_all_runs(self) -> bool:
        hour_count = -(-self.history.epoch_count // EPOCHS_PER_HOUR)
        return len(list(self.directory.glob("runs/*.run"))) >= hour_count

    def has_deleted_batches(self) -> bool:
        return not (self.directory / f"epochs/{self.history.first_epoch}/0.objects").exists()

    def print_size(self, name: str) -> None:
        flow_bytes = self.collectors.get_stored_bytes() / self.history.flow_count
        print(f"disk {name}: {flow_bytes:.1f} bytes per flow", flush=True)

    def run_hunt(self) -> None:
        options = ["--address", self.history.prefixes["command_server"], "--format=csv"]
        path = self.collectors.directory / "answer.csv"
        path.write_text(self.run_client("query", *self.format_period(), *options))
        self.history.check_answer("command_server", path)

    def measure_reads(self, customer_prefix: str) -> None:
        with self.measure_step("  a hunt"):
            self.run_hunt()
        with self.measure_step("  all flows of one epoch"):
            options = [f"--epoch={self.middle_epoch}", "--format=csv"]
            self.run_client("query", *options, keeps_output=False)
        with self.measure_step(f"  export of {EXPORTED_EPOCH_COUNT} epochs"):
            period = self.format_period(self.middle_epoch, EXPORTED_EPOCH_COUNT)
            self.run_client("export", *period, "--destination=/dev/null")
        path = self.collectors.directory / "customers.csv"
        path.write_text(f"customer,prefix,from\nall,{customer_prefix},2020-01-01\n")
        with self.measure_step("  a backdated customer's bill for an hour"):
            self.run_client("billing", "register", path)
            period = self.format_period(count=EPOCHS_PER_HOUR)
            while True:
                try:
                    self.run_client("billing", *period)
                    break
                except SystemExit:  # Status 503 while the totals are computed.
                    continue

    def measure_repair(self, path: Path) -> None:
        with path.open("r+b") as run_file:
            run_file.seek(-100, os.SEEK_END)
            run_file.write(b"damage")
        with self.measure_step("a hunt that meets a damaged page"):
            self.run_hunt()

    def measure_refill(self) -> None:
        self.stacks[0].close()
        shutil.rmtree(self.directory)
        self.start_replica(0)
        with self.measure_step("refill"):
            self.collectors.wait_until_healthy()
        print(f"  {self.collectors.get_stored_bytes() / 1e6:.0f} MB")
        with self.measure_step("  a hunt"):
            self.run_hunt()

    def measure_late_records(self) -> None:
        config_path = self.collectors.get_config_path()
        with self.measure_step("a router's late upload, and a hunt that includes it"):
            measure_command([LOADER, "upload-period", config_path, 77, self.middle_epoch, 1, 1])
            self.run_hunt()
        with self.measure_step("  the next hunt"):
            self.run_hunt()


def measure_shard(shard: CompactedShard) -> None:
    shard.print_size("with batches alone")
    with shard.keep_batches():
        for index in range(REPLICA_COUNT):
            shard.start_replica(index)
        with shard.measure_step("merges, rollups, runs and verification"):
            wait_until(shard.has_all_runs)
        shard.print_size("with batches and runs")
        shard.measure_reads("0.0.0.0/1")
    with shard.measure_step("deletion, which may wait a quarter of an epoch"):
        wait_until(shard.has_deleted_batches)
    shard.print_size("with runs")
    shard.measure_reads("128.0.0.0/1")
    shard.measure_repair(next(shard.directory.glob("runs/*.run")))
    shard.measure_refill()
    shard.measure_late_records()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_hunt_options(parser)
    parser.add_argument("--cores", help="of replica 0, such as 0-7")
    parser.set_defaults(form="batches", records=200_000, routers=40)
    arguments = parser.parse_args()
    shard = CompactedShard(open_hunt_history(arguments), arguments.cores)
    with shard.stacks[0], shard.stacks[1], shard.stacks[2]:
        measure_shard(shard)
    shutil.rmtree(arguments.directory)  # Its batches are gone.


if __name__ == "__main__":
    main()
