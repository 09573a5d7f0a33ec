"""Uploads epochs beside a running `flowstitch watch`, and checks its hits against `query`."""

import argparse
import ipaddress
import json
import random
import tempfile
import time
from pathlib import Path

from collectors import (
    EPOCH_SECONDS,
    PROGRAM,
    Collectors,
    read_cpu_seconds,
    run_collectors,
    run_process,
)

ACTIVE_ENTRY_COUNT = 5  # Per list. The other entries are random addresses.
SCANNER_HUNT = """[[hunt]]
name = "scanners"
filter = "flags S and not flags A"
group_by = "src_addr"
distinct = "dst_addr"
min_distinct = 5000
"""
TIMEOUT_SECONDS = 120


def write_rules(collectors: Collectors, epoch: int, options: argparse.Namespace) -> Path:
    generator = random.Random(options.seed)
    sample = collectors.measure_query([f"--epoch={epoch}", "--limit=20000", "--format=jsonl"])
    counts: dict[str, int] = {}
    for row in sample.parse_rows():
        counts[row["dst_addr"]] = counts.get(row["dst_addr"], 0) + 1
    active_addresses = [address for address, count in counts.items() if count == 1]
    rules = SCANNER_HUNT if options.scanners else ""
    for index in range(options.hunts):
        entries = generator.sample(active_addresses, ACTIVE_ENTRY_COUNT)
        while len(entries) < options.entries:
            entries.append(str(ipaddress.IPv4Address(generator.getrandbits(32))))
        (collectors.directory / f"list-{index}").write_text("\n".join(entries))
        rules += f'[[hunt]]\nname = "list-{index}"\nprefix_file = "list-{index}"\n'
        rules += 'group_by = "src_addr"\n' if index % 2 else ""
    path = collectors.directory / "rules.toml"
    path.write_text(rules)
    return path


def count_expected_hits(collectors: Collectors, epoch: int, hunt_count: int) -> int:
    hit_count = 0
    for index in range(hunt_count):
        query = [f"--epoch={epoch}", f"--prefix-file={collectors.directory}/list-{index}"]
        query += ["--format=jsonl", "--top=1000", *["--group-by=src_addr"] * (index % 2)]
        hit_count += len(collectors.measure_query(query).parse_rows())
    return hit_count


def wait_for_epoch(state_directory: Path, collectors: Collectors, epoch: int) -> None:
    """Wait until the hunts have searched the epoch's current revision."""
    listing = json.loads(collectors.measure_request(f"/v1/epochs?epoch={epoch}").output)
    expected = [listing["epochs"][0]["start_us"], listing["epochs"][0]["revision"]]
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while expected not in json.loads((state_directory / "state.json").read_text())["revisions"]:
        if time.monotonic() > deadline:
            raise SystemExit(f"the hunts have not searched epoch {epoch}")
        time.sleep(0.01)


def measure_hunts(collectors: Collectors, options: argparse.Namespace) -> None:
    first_epoch = int(time.time()) // EPOCH_SECONDS - options.epochs - 2
    uploads = collectors.upload_epochs(options.seed, first_epoch)
    next(uploads)
    state_directory = collectors.directory / "state"
    output_path = collectors.directory / "alerts"
    command = [PROGRAM, "watch", "--config", collectors.get_config_path()]
    command += ["--rules", write_rules(collectors, first_epoch, options)]
    command += ["--state-directory", state_directory, f"--from={first_epoch * EPOCH_SECONDS}"]
    with run_process(command, output_path) as process_id:
        while "watching" not in output_path.read_text():
            time.sleep(0.1)
        wait_for_epoch(state_directory, collectors, first_epoch)
        for epoch in range(first_epoch + 1, first_epoch + 1 + options.epochs):
            cpu_seconds = read_cpu_seconds(process_id)
            flow_count = next(uploads)["flows"]
            collectors.measure_query([f"--epoch={epoch}", "--limit=1"])
            start = time.monotonic()
            wait_for_epoch(state_directory, collectors, epoch)
            seconds = time.monotonic() - start
            cpu_seconds = read_cpu_seconds(process_id) - cpu_seconds
            expected_count = count_expected_hits(collectors, epoch, options.hunts)
            lines = output_path.read_text().splitlines()
            hit_count = sum(
                '"rule":"list-' in line and f'"epoch":{epoch}' in line for line in lines
            )
            if hit_count < expected_count:
                raise SystemExit(f"epoch {epoch} has {hit_count} hits, expected {expected_count}")
            print(
                f"{flow_count} flows, {hit_count} hits ({expected_count} in the last revision): "
                f"{seconds:.2f} s after the first answer; {cpu_seconds:.2f} CPU s in watch"
            )
    uploads.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--routers", type=int, default=400, help="each has 30,000 flows")
    parser.add_argument("--hunts", type=int, default=50)
    parser.add_argument("--entries", type=int, default=20_000)
    parser.add_argument("--epochs", type=int, default=3)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--scanners", action="store_true", help="add a hunt without a list")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        with run_collectors(Path(directory), options.routers) as collectors:
            collectors.wait_until_ready()
            measure_hunts(collectors, options)


if __name__ == "__main__":
    main()
