"""Check that a deployment returns every batch that load_routers has logged as saved."""

import argparse
import json
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from collectors import BUILD_DIRECTORY, PROGRAM, measure_command

ROUTER_LOADER = BUILD_DIRECTORY / "load_routers"
BATCH_FIELDS = ("epoch", "router", "version", "flows", "bytes")

Batch = tuple[Any, ...]  # The values of BATCH_FIELDS.


def parse_batches(json_lines: str) -> set[Batch]:
    rows = map(json.loads, json_lines.splitlines())
    return {tuple(row[field] for field in BATCH_FIELDS) for row in rows if "router" in row}


def read_batches(epoch: int, client_options: Sequence[object]) -> set[Batch]:
    options = ["--epoch", epoch, "--group-by", "epoch,router,version", "--format", "jsonl"]
    command = [PROGRAM, "query", "--records", *options, *client_options]
    return parse_batches(measure_command(command).output)


def verify_batches(saved: set[Batch], client_options: Sequence[object]) -> None:
    if not saved:
        raise SystemExit("no batch was logged as saved")
    missing = saved.difference(
        *(read_batches(epoch, client_options) for epoch in {batch[0] for batch in saved})
    )
    if missing:
        raise SystemExit(f"{len(missing)} saved batches are missing or altered: {min(missing)}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other options, such as --url, go to `flowstitch query`."
    )
    parser.add_argument("--log", type=Path, required=True, help="the output of load_routers")
    arguments, client_options = parser.parse_known_args()
    saved = parse_batches(arguments.log.read_text())
    verify_batches(saved, client_options)
    print(f"all {len(saved)} saved batches were read back")


if __name__ == "__main__":
    main()
