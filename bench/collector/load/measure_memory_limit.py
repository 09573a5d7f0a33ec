"""Run uploads, merges, indexing and large aggregations under a control group's memory limit."""

import argparse
import os
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from collectors import EPOCH_SECONDS, LOADER, REPLICA_COUNT, Collectors, measure_command

CONTROL_GROUP_ROOT = Path("/sys/fs/cgroup")
QUERIES = (
    ["--group-by", "src_addr,dst_addr", "--top", 10, "--count"],
    ["--group-by", "src_addr,dst_addr,src_port,dst_port", "--top", 10],
    ["--group-by", "src_addr", "--top", 10],
    ["--top", 100_000],
)


@contextmanager
def create_control_group(name: str, limit_bytes: int) -> Iterator[Path]:
    """Version 1 nests it in this process's group. Version 2 allows that only in the root."""
    parent, limit_name = CONTROL_GROUP_ROOT, "memory.max"
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controller, group = line.split(":", 2)
        if controller == "memory":
            parent, limit_name = Path(f"{parent}/memory{group}"), "memory.limit_in_bytes"
    directory = parent / name
    directory.mkdir()
    try:
        (directory / limit_name).write_text(str(limit_bytes))
        yield directory
    finally:
        directory.rmdir()


def read_anonymous_mib(process_id: int) -> int:
    for line in Path(f"/proc/{process_id}/status").read_text().splitlines():
        if line.startswith("RssAnon:"):
            return int(line.split()[1]) >> 10
    raise SystemExit(f"collector process {process_id} has ended")


def run_workload(collectors: Collectors, epochs: range, client_count: int) -> None:
    workload = [1, epochs.start, collectors.router_count, len(epochs)]
    upload = measure_command([LOADER, "upload-period", collectors.get_config_path(), *workload])
    period = ["--from", epochs.start * EPOCH_SECONDS, "--to", epochs.stop * EPOCH_SECONDS]
    [total] = collectors.measure_query([*period, "--total", "--format=jsonl"]).parse_rows()
    if total["bytes"] != upload.parse_rows()[0]["bytes"]:
        raise SystemExit(f"the total is {total}, expected {upload.output}")
    queries = [[*period, *QUERIES[index % len(QUERIES)]] for index in range(client_count)]
    with ThreadPoolExecutor(client_count) as executor:
        seconds = max(
            result.wall_seconds for result in executor.map(collectors.measure_query, queries)
        )
    print(f"{client_count} concurrent queries succeeded, the last after {seconds:.1f} s")
    collectors.wait_for_cache_files(0, epochs, "flow.rollup")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--routers", type=int, default=400)
    parser.add_argument("--epochs", type=int, default=3)
    parser.add_argument("--clients", type=int, default=12)
    parser.add_argument("--memory-mib", type=int, default=600)
    arguments = parser.parse_args()
    end_epoch = int(time.time()) // EPOCH_SECONDS - 5
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        collectors = Collectors(Path(directory), arguments.routers)
        collectors.initialize_deployment()
        process_ids = []
        for index in range(REPLICA_COUNT):
            name = f"flowstitch-{os.getpid()}-{index}"
            group = stack.enter_context(create_control_group(name, arguments.memory_mib << 20))
            launcher = ["sh", "-c", f'echo $$ > {group}/cgroup.procs && exec "$@"', "sh"]
            process_ids.append(
                stack.enter_context(collectors.run_replica(index, launcher=launcher))
            )
        collectors.process_id = process_ids[0]
        collectors.wait_until_healthy()
        epochs = range(end_epoch - arguments.epochs, end_epoch)
        executor = stack.enter_context(ThreadPoolExecutor(1))
        workload = executor.submit(run_workload, collectors, epochs, arguments.clients)
        peak_mib = 0
        while not workload.done():
            peak_mib = max(peak_mib, *map(read_anonymous_mib, process_ids))
            time.sleep(0.05)
        print(f"peak anonymous memory of a replica: {peak_mib} MiB")
        workload.result()


if __name__ == "__main__":
    main()
