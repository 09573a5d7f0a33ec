"""Register many customers, and measure a collector while it computes their totals."""

import argparse
import json
import random
import tempfile
import time
from pathlib import Path

from collectors import (
    EPOCH_SECONDS,
    LOADER,
    PROGRAM,
    Collectors,
    Measurement,
    get_directory_bytes,
    measure_command,
    run_collectors,
)

ROUTER_COUNT = 2
DAY_SECONDS = 86_400
FIRST_TIMED_EPOCH = 100_000


def run_client(collectors: Collectors, *arguments: object) -> Measurement:
    return measure_command([PROGRAM, *arguments, "--config", collectors.get_config_path()])


def write_customers(path: Path, row_count: int, date_count: int) -> None:
    """Each customer has one /18, and the customer "other" has all remaining addresses."""
    generator = random.Random(1)
    now = int(time.time())
    rows = [f"other,{prefix},{now - DAY_SECONDS}\n" for prefix in ("0.0.0.0/0", "::/0")]
    for block in generator.sample(range(1 << 18), row_count - len(rows)):
        prefix = f"{block >> 10}.{block >> 2 & 255}.{block % 4 * 64}.0/18"
        rows.append(f"c{block},{prefix},{now - generator.randint(1, date_count) * DAY_SECONDS}\n")
    path.write_text("customer,prefix,from\n" + "".join(rows))


def get_period_options(epochs: range) -> list[object]:
    start, end = epochs.start * EPOCH_SECONDS, epochs.stop * EPOCH_SECONDS
    return ["--from", start, "--to", end, "--format=json"]


def read_complete_bill(collectors: Collectors, epochs: range) -> Measurement:
    while True:
        bill = run_client(collectors, "billing", "--customer=other", *get_period_options(epochs))
        if json.loads(bill.output)[0]["missing_epoch_count"] == 0:
            return bill


def check_billed_bytes(collectors: Collectors, epochs: range) -> None:
    period = get_period_options(epochs)
    bills = json.loads(run_client(collectors, "billing", *period).output)
    flows = json.loads(run_client(collectors, "query", "--group-by=epoch", *period).output)["rows"]
    if sum(row["inbound_bytes"] for row in bills) != sum(row["bytes"] for row in flows):
        raise SystemExit("the billed bytes differ from the queried bytes")


def read_resident_mib(process_id: int, field: str) -> int:
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(status.split(f"{field}:")[1].split()[0]) // 1024


def measure_partitions_mb(collectors: Collectors, partitions: range) -> float:
    directories = (collectors.get_data_directory(0) / "epochs").iterdir()
    return (
        sum(get_directory_bytes(path) for path in directories if int(path.name) in partitions) / 1e6
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("--dates", type=int, default=30, help="distinct start dates of contracts")
    parser.add_argument("--epochs", type=int, default=40, help="per step, of 60,000 flows each")
    parser.add_argument("--steps", type=int, default=3)
    arguments = parser.parse_args()
    first = int(time.time()) // EPOCH_SECONDS - arguments.steps * arguments.epochs - 1
    with tempfile.TemporaryDirectory() as name, run_collectors(
        Path(name), ROUTER_COUNT
    ) as collectors:
        table_path = Path(name) / "customers.csv"
        write_customers(table_path, arguments.rows, arguments.dates)
        for step in range(arguments.steps):
            epochs = range(first, first + (step + 1) * arguments.epochs)
            workload = [1, epochs.stop - arguments.epochs, ROUTER_COUNT, arguments.epochs]
            measure_command([LOADER, "upload-period", collectors.get_config_path(), *workload])
            registration = run_client(collectors, "billing", "register", table_path)
            read_complete_bill(collectors, epochs)
            print(
                f"{len(epochs)} epochs: registration {registration.wall_seconds:.2f} s,",
                f"bill {read_complete_bill(collectors, epochs).wall_seconds:.2f} s,",
                f"heap {read_resident_mib(collectors.process_id, 'RssAnon')} MiB,",
                f"with mapped files {read_resident_mib(collectors.process_id, 'VmRSS')} MiB,",
                f"registrations {measure_partitions_mb(collectors, range(1)):.1f} MB,",
                f"totals {measure_partitions_mb(collectors, range(1, FIRST_TIMED_EPOCH)):.1f} MB",
            )
        check_billed_bytes(collectors, epochs[-1:])


if __name__ == "__main__":
    main()
