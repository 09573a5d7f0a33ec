"""One collector's disk is corrupt or stalled, and its peers are intact."""

import json
import os
import struct
import subprocess
import time
from contextlib import ExitStack

from cluster_support import run_flowstitch, wait_until
from collector_processes import CollectorProcesses
from collectors import EPOCH_SECONDS, LOADER

ROUTER_COUNT = 3
BATCH_KIND = 1
# The kind, source and content size. See docs/formats/object-file.md.
OBJECT_HEADER = struct.Struct("<5xBH20xI24x")


def start_collectors(directory, stack):
    collectors = CollectorProcesses(directory, ROUTER_COUNT)
    collectors.initialize_deployment()
    for index in range(3):
        stack.enter_context(collectors.run_replica(index))
    collectors.wait_until_healthy()
    return collectors


def upload_epoch(collectors, epoch, router_count):
    command = [LOADER, "upload", collectors.get_config_path(), "1", str(epoch), str(router_count)]
    subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, timeout=120, check=True)


def read_replica(collectors):
    return json.loads(collectors.measure_request("/v1/replica").output)


def corrupt_batches(segment_path, router):
    """Flips bits in the middle half of each batch of `router`, and returns their number."""
    content = segment_path.read_bytes()
    offset = flip_count = 0
    with segment_path.open("r+b") as segment:
        while offset < len(content):
            kind, source, size = OBJECT_HEADER.unpack_from(content, offset)
            offset += OBJECT_HEADER.size
            if (kind, source) == (BATCH_KIND, router):
                for position in range(offset + size // 4, offset + size * 3 // 4, 512):
                    os.pwrite(segment.fileno(), bytes([content[position] ^ 1]), position)
                    flip_count += 1
            offset += size + -size % 8
    return flip_count


def end_stall(fifo_path):
    """Lets the blocked `open` return. The sync then fails, and the next write uses a file."""
    with open(os.open(fifo_path, os.O_RDONLY | os.O_NONBLOCK), "rb") as fifo:
        fifo_path.unlink()
        os.set_blocking(fifo.fileno(), True)
        fifo.read()


def test_a_streamed_answer_continues_after_a_corrupt_batch(tmp_path):
    epoch = int(time.time()) // EPOCH_SECONDS - 2
    with ExitStack() as stack:
        collectors = start_collectors(tmp_path, stack)
        upload_epoch(collectors, epoch, ROUTER_COUNT)

        def read_rows():
            options = [f"--epoch={epoch}", "--records", "--format=csv"]
            result = run_flowstitch("query", *options, *collectors.get_client_options(0))
            return sorted(result.stdout.splitlines())

        expected_rows = read_rows()
        paths = collectors.get_data_directory(0).glob(f"epochs/{epoch}/*.objects")
        assert sum(corrupt_batches(path, ROUTER_COUNT - 1) for path in list(paths)) > 0
        is_unchanged = read_rows() == expected_rows
        assert is_unchanged


def test_a_collector_with_a_stalled_disk_says_so_and_refers_its_clients(tmp_path):
    epoch = int(time.time()) // EPOCH_SECONDS - 2
    with ExitStack() as stack:
        collectors = start_collectors(tmp_path, stack)
        upload_epoch(collectors, epoch, router_count=1)
        collectors.wait_for_cache_files(0, [epoch], "merge.overlay")
        stack.close()
        for index in range(3):
            stack.enter_context(collectors.run_replica(index))
        collectors.wait_until_healthy()

        # The new process writes to a new segment, and opening a FIFO blocks until it has a reader.
        epoch_directory = collectors.get_data_directory(0) / f"epochs/{epoch}"
        segment = 1 + max(int(path.stem) for path in epoch_directory.glob("*.objects"))
        fifo_path = epoch_directory / f"{segment}.objects"
        os.mkfifo(fifo_path)
        with ExitStack() as fault:
            fault.callback(end_stall, fifo_path)
            upload_epoch(collectors, epoch, router_count=2)
            wait_until(lambda: read_replica(collectors)["state"] == "disk_stalled", 60)
            assert fifo_path.name in read_replica(collectors)["error"]
            query = ["query", f"--epoch={epoch}", "--limit=1"]
            result = run_flowstitch(*query, *collectors.get_client_options(0), expected_status=1)
            assert "has been blocked" in result.stderr
            run_flowstitch(*query, "--config", collectors.get_config_path())
        wait_until(lambda: read_replica(collectors)["state"] == "healthy", 60)
