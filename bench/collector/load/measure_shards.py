"""Measure ingest with merge on 1, 2 and 4 shards, with the same cores for each replica."""

import argparse
import os
import statistics
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from collectors import EPOCH_SECONDS, REPLICA_COUNT, Collectors, measure_command, read_cpu_seconds
from measure_collector import print_figure
from verify_saved import ROUTER_LOADER, parse_batches, verify_batches

SHARD_COUNTS = (1, 2, 4)
CORES = sorted(os.sched_getaffinity(0))


def pin_to_cores(indexes: range) -> list[str]:
    """A command prefix. On a small machine the indexes wrap around."""
    return ["taskset", "-c", ",".join(str(CORES[index % len(CORES)]) for index in indexes)]


def load_epoch(
    arguments: argparse.Namespace, collectors: Collectors, process_ids: list[int], seed: int
) -> dict[str, float]:
    """Return each figure, in millions of records per second."""
    epoch = int(time.time()) // EPOCH_SECONDS - 1
    first_core = max(SHARD_COUNTS) * REPLICA_COUNT * arguments.cores_per_replica
    launcher = pin_to_cores(range(first_core, len(CORES)) or range(len(CORES)))
    shard_count = len(process_ids) // REPLICA_COUNT
    round_count = arguments.rounds * (1 if arguments.fixed_load else shard_count)
    workload = [seed, epoch, 0, arguments.routers, round_count]
    load = measure_command([*launcher, ROUTER_LOADER, collectors.get_config_path(), *workload])
    query = collectors.measure_query(["--epoch", epoch, "--total", "--format", "jsonl"])
    queryable_us = time.time() * 1e6
    cpu_seconds = max(map(read_cpu_seconds, process_ids))
    start, *batches = load.parse_rows()
    expected = {field: sum(batch[field] for batch in batches) for field in ("flows", "bytes")}
    (totals,) = query.parse_rows()
    # Random keys collide a few times in 100 million records, and merge then keeps one of each.
    if any(not 0.9999 <= totals[field] / value <= 1 for field, value in expected.items()):
        raise SystemExit(f"the merged totals are {totals}, expected {expected}")
    verify_batches(parse_batches(load.output), ["--config", collectors.get_config_path()])
    saved_us = max(batch["time_us"] for batch in batches)
    return {
        "saved": expected["flows"] / (saved_us - start["time_us"]),
        "by CPU time of the busiest replica": expected["flows"] / cpu_seconds / 1e6,
        "saved and merged": expected["flows"] / (queryable_us - start["time_us"]),
    }


def measure_shards(arguments: argparse.Namespace, shard_count: int, seed: int) -> dict[str, float]:
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory, ExitStack() as stack:
        collectors = Collectors(Path(directory), arguments.routers)
        hosts = ["127.0.0.1"] * (shard_count * REPLICA_COUNT)
        collectors.initialize_deployment("--collectors", *hosts)
        core_count = arguments.cores_per_replica
        process_ids = []
        for index in range(len(hosts)):
            launcher = pin_to_cores(range(index * core_count, (index + 1) * core_count))
            process_ids.append(
                stack.enter_context(collectors.run_replica(index, launcher=launcher))
            )
        rates = load_epoch(arguments, collectors, process_ids, seed)
    return rates


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--routers", type=int, default=32)
    parser.add_argument("--rounds", type=int, default=8, help="of 120,000 records per router")
    parser.add_argument(
        "--fixed-load", action="store_true", help="do not repeat the rounds per shard"
    )
    parser.add_argument("--cores-per-replica", type=int, default=1)
    parser.add_argument("--directory", help="for the data of all replicas")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    runs = [
        {count: measure_shards(arguments, count, seed) for count in SHARD_COUNTS}
        for seed in range(arguments.repeats)
    ]
    for name in runs[0][1]:
        rates = {count: [run[count][name] for run in runs] for count in SHARD_COUNTS}
        for count in SHARD_COUNTS:
            ratio = statistics.median(rates[count]) / statistics.median(rates[1])
            print_figure(f"{name}, shards={count}", rates[count], f"M records/s, {ratio:.2f}x")


if __name__ == "__main__":
    main()
