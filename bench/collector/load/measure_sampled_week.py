"""Time `query --sampled` for one port over a week of edge samples, with dated route tables."""

import argparse
import json
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from collectors import BUILD_DIRECTORY, EPOCH_SECONDS, REPLICA_COUNT, Collectors, measure_command
from measure_route_tables import import_tables
from stored_history import EPOCHS_PER_HOUR, evict_cached_pages

QUERIES: dict[str, list[str]] = {
    "total": [],
    "top origin AS": ["--group-by=src_as", "--top=10"],
    "top source /24": ["--group-by=src_addr/24", "--top=10"],
    "hourly series": ["--interval=1h"],
    "egress routers": ["--group-by=egress_router"],
}


def write_samples(collectors: Collectors, arguments: argparse.Namespace) -> dict[str, int]:
    """The replicas share the files."""
    source = collectors.get_data_directory(0)
    source.mkdir(parents=True)
    collectors.initialize_deployment()
    end_epoch = (int(time.time()) // EPOCH_SECONDS // EPOCHS_PER_HOUR - 1) * EPOCHS_PER_HOUR - 1
    first_epoch = end_epoch - arguments.epochs
    sizes = [arguments.epochs, arguments.routers, arguments.full_routers]
    writer = measure_command([BUILD_DIRECTORY / "write_samples", source, first_epoch, *sizes])
    for index in range(1, REPLICA_COUNT):
        subprocess.run(["cp", "-al", source, collectors.get_data_directory(index)], check=True)
    return {"first_epoch": first_epoch, "end_epoch": end_epoch, "bytes": int(writer.output)}


def measure_queries(collectors: Collectors, data: dict[str, int], names: list[str]) -> None:
    first_time, end_time = (data[name] * EPOCH_SECONDS for name in ("first_epoch", "end_epoch"))
    options = ["--sampled", f"--from={first_time}", f"--to={end_time}", "--ingress-port=peer"]
    for name in names:
        evict_cached_pages(collectors.get_data_directory(0))
        runs = [
            collectors.measure_query([*options, *QUERIES[name], "--format=json"]) for _ in range(4)
        ]
        answer = json.loads(runs[0].output)
        is_whole = "--top=10" not in QUERIES[name] and name != "egress routers"
        total = sum(row["bytes"] for row in answer["rows"])
        if answer["summary"]["sample"]["gap_count"] > 0 or (is_whole and total != data["bytes"]):
            raise SystemExit(f"{name} has {total} of {data['bytes']} bytes: {answer['summary']}")
        warm_seconds = sorted(run.wall_seconds for run in runs[1:])
        print(
            f"{name}: cold {runs[0].wall_seconds:.2f} s, warm {warm_seconds[0]:.2f} to"
            f" {warm_seconds[-1]:.2f} s, {runs[-1].cpu_seconds:.1f} CPU s",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a later run reuses the data in it")
    parser.add_argument("--epochs", type=int, default=7 * 24 * EPOCHS_PER_HOUR)
    parser.add_argument("--routers", type=int, default=400)
    parser.add_argument("--full-routers", type=int, default=1, help="whose samples have 128 KiB")
    parser.add_argument("--queries", nargs="+", default=list(QUERIES), choices=list(QUERIES))
    parser.add_argument("--routes", type=int, default=1_000_000)
    parser.add_argument("--tables", type=int, default=43, help="four hours apart")
    parser.add_argument("--change-share", type=float, default=0.02, help="between two tables")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    collectors = Collectors(arguments.directory.resolve(), arguments.routers)
    data_path = collectors.directory / "samples.json"
    is_new = not data_path.exists()
    data = write_samples(collectors, arguments) if is_new else json.loads(data_path.read_text())
    with ExitStack() as stack:
        for index in reversed(range(REPLICA_COUNT)):
            replica = collectors.run_replica(index, "--scrub-bytes-per-second", 1)
            collectors.process_id = stack.enter_context(replica)
        collectors.wait_until_healthy()
        if is_new:
            import_tables(collectors, data["end_epoch"] * EPOCH_SECONDS, arguments)
            data_path.write_text(json.dumps(data))
        hour_ends = range(
            data["end_epoch"], data["first_epoch"] + EPOCHS_PER_HOUR, -EPOCHS_PER_HOUR
        )
        collectors.wait_for_cache_files(0, hour_ends, "hour.sample.rollup")
        measure_queries(collectors, data, arguments.queries)


if __name__ == "__main__":
    main()
