"""Compact a backlog of large epochs, and time an epoch's close with and without that backlog.

A close is the upload of the newest epoch, its merge and the first answer about it. Figures are of
replica 0. The three replicas share the stored batches, and need 210 bytes of disk per flow.
"""

import argparse
import shutil
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from collectors import BUILD_DIRECTORY, EPOCH_SECONDS, REPLICA_COUNT, read_cpu_seconds
from hunt_history import add_hunt_options, open_hunt_history
from measure_compaction import CompactedShard, wait_until
from stored_history import wait_until_idle

# The loader prepares its batches, and the replicas start their background work, within this time.
PREPARATION_SECONDS = 15


def choose_next_epoch() -> int:
    """Wait until an epoch ends in PREPARATION_SECONDS, and return it."""
    epoch = int(time.time() + PREPARATION_SECONDS) // EPOCH_SECONDS
    time.sleep(max((epoch + 1) * EPOCH_SECONDS - PREPARATION_SECONDS - time.time(), 0))
    return epoch


def measure_close(shard: CompactedShard, epoch: int, router_count: int, name: str) -> None:
    loader = [BUILD_DIRECTORY / "load_routers", shard.collectors.get_config_path()]
    command = list(map(str, [*loader, 1, epoch, 0, router_count, 1]))
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    end = (epoch + 1) * EPOCH_SECONDS
    saved_seconds = time.time() - end
    shard.run_client("query", f"--epoch={epoch}", "--limit=1")
    print(f"a close {name}: saved after {saved_seconds:.2f} s, answered {time.time() - end:.2f} s")


def read_peak_heap_bytes(process_id: int, is_done: Callable[[], bool]) -> int:
    """The greatest anonymous memory until `is_done`. Mapped batches are only page cache."""
    peak_bytes = 0
    while not is_done():
        status = Path(f"/proc/{process_id}/status").read_text().split()
        peak_bytes = max(peak_bytes, int(status[status.index("RssAnon:") + 1]) * 1024)
        time.sleep(0.05)
    return peak_bytes


def measure_backlog(shard: CompactedShard, router_count: int) -> None:
    epoch = choose_next_epoch()
    start = time.monotonic()
    for index in range(REPLICA_COUNT):
        shard.start_replica(index)
    process_id = shard.process_ids[0]
    with ThreadPoolExecutor() as pool:
        peak_bytes = pool.submit(read_peak_heap_bytes, process_id, shard.has_all_runs)
        measure_close(shard, epoch, router_count, "with the backlog")
        if peak_bytes.done():
            print("  The backlog had ended by then.")
    seconds = time.monotonic() - start
    wait_until(shard.has_deleted_batches)
    wait_until_idle(process_id)
    flow_count = shard.history.flow_count
    cpu_us = read_cpu_seconds(process_id) / flow_count * 1e6
    shard.print_size("with runs")
    shard.run_hunt()
    measure_close(shard, choose_next_epoch(), router_count, "without a backlog")
    print(f"{flow_count} flows in {seconds:.0f} s, peak memory {peak_bytes.result() / 1e9:.2f} GB")
    print(f"merges, rollups, runs, verification and deletion: {cpu_us:.2f} CPU us per flow")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_hunt_options(parser)
    parser.add_argument("--cores", help="of replica 0, such as 0-7")
    parser.add_argument("--closing-routers", type=int, default=20, help="that upload in a close")
    parser.set_defaults(form="batches", records=37_500_000, routers=1000, epochs=3)
    arguments = parser.parse_args()
    shard = CompactedShard(open_hunt_history(arguments), arguments.cores)
    with shard.stacks[0], shard.stacks[1], shard.stacks[2]:
        measure_backlog(shard, arguments.closing_routers)
    shutil.rmtree(arguments.directory)  # Its batches are gone.


if __name__ == "__main__":
    main()
