"""Time hunts through `flowstitch query`, with a cold page cache."""

import argparse
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import BinaryIO
from urllib.parse import urlencode

from collectors import EPOCH_SECONDS, PROGRAM, REPLICA_COUNT, ApiConnection, read_cpu_seconds
from hunt_history import ROW_HUNTS, HuntHistory, add_hunt_options, open_hunt_history
from stored_history import evict_cached_pages, read_disk_bytes, wait_until_idle

# All but ingress_routers, which ClickHouse lacks.
STORED_FIELDS = (
    "epoch,src_addr,dst_addr,src_port,dst_port,protocol,tcp_flags,previous,router,next,version,"
    "packets,bytes,first_us,last_us"
)
# No expected answer is known for these.
UNCHECKED_QUERIES = {
    "recurring": "--filter bytes<2k --group-by src_addr,dst_addr,dst_port --distinct epoch "
    "--min-distinct 50",
    "beacon_with_ingress": "--address 198.51.100.2",
    "top_series": "--interval 1m --group-by dst_addr --top 10",
    "top_sources": "--group-by src_addr --top 10",
    "full_scan": "--filter packets>0 --group-by dst_port --top 10",
}


def list_query_options(history: HuntHistory, name: str) -> list[str]:
    if name in UNCHECKED_QUERIES:
        return UNCHECKED_QUERIES[name].split()
    if name in history.prefixes:
        grouping = ["--group-by", "epoch,protocol"] if name in ("busy_server", "net16") else []
        return ["--address", history.prefixes[name], *grouping]
    if name == "port":
        return ["--dst-port", "23", "--group-by", "src_addr", "--distinct", "dst_addr"]
    if name == "large_flows":
        return ["--filter", "bytes > 100m"]
    return ["--prefix-file", str(history.get_list_path(name))]


@contextmanager
def run_replicas(history: HuntHistory, cores: str | None) -> Iterator[int]:
    """Yield the process id of replica 0. The disk reads are those of the requests alone."""
    collectors = history.collectors
    options = ["--scrub-bytes-per-second", 1, "--retention-days", 30]
    with ExitStack() as stack:
        for index in reversed(range(REPLICA_COUNT)):
            launcher = ["taskset", "-c", cores] if cores and index == 0 else []
            process_id = stack.enter_context(
                collectors.run_replica(index, *options, launcher=launcher)
            )
        collectors.wait_until_healthy()
        wait_until_idle(process_id)
        yield process_id


def send_request(connection: ApiConnection, options: list[str], output: BinaryIO) -> None:
    parameters = {
        name[2:].replace("-", "_"): value for name, value in zip(options[::2], options[1::2])
    }
    body = Path(parameters.pop("prefix_file")).read_bytes() if "prefix_file" in parameters else None
    output.write(
        connection.measure_request(f"/v1/flows?{urlencode(parameters)}", body).output.encode()
    )


def measure_hunt(
    history: HuntHistory, name: str, epoch_count: int, process_id: int, uses_api: bool = False
) -> str:
    collectors = history.collectors
    output_path = collectors.directory / "answer.csv"
    end_epoch = history.first_epoch + history.epoch_count
    options = ["--format", "csv", *list_query_options(history, name)]
    if name in ROW_HUNTS:
        options += ["--fields", STORED_FIELDS]
    for option, epoch in (("--from", end_epoch - epoch_count), ("--to", end_epoch)):
        options += [option, time.strftime("%Y-%m-%dT%H:%MZ", time.gmtime(epoch * EPOCH_SECONDS))]
    command = [str(PROGRAM), "query", f"--config={collectors.get_config_path()}", "--quiet"]
    evict_cached_pages(collectors.get_data_directory(0))
    connection = ApiConnection(collectors.get_config_path())
    connection.measure_request("/healthz")
    disk_bytes, cpu_seconds = read_disk_bytes(process_id), read_cpu_seconds(process_id)
    with output_path.open("wb") as output:
        start = time.monotonic()
        if uses_api:
            send_request(connection, options, output)
        else:
            subprocess.run(command + options, stdout=output, check=True)
        wall_seconds = time.monotonic() - start
    disk_bytes = read_disk_bytes(process_id) - disk_bytes
    cpu_seconds = read_cpu_seconds(process_id) - cpu_seconds
    if epoch_count == history.epoch_count and name not in UNCHECKED_QUERIES:
        history.check_answer(name, output_path)
    output_path.unlink()
    return f"{wall_seconds:.3f}/{cpu_seconds:.2f}/{disk_bytes / 1e6:.1f}"


def print_costs(history: HuntHistory) -> None:
    sizes: Counter[str] = Counter({"former epoch runs": history.epoch_run_bytes})
    for path in history.collectors.get_data_directory(0).rglob("*.*"):
        sizes[path.name if path.suffix == ".rollup" else path.suffix] += path.stat().st_size
    cpu_us = {name: round(seconds * 1e6) for name, seconds in history.cpu_seconds.items()}
    for title, costs in (("bytes", sizes), ("CPU us", cpu_us)):
        shares = (f"{name} {cost / history.flow_count:.2f}" for name, cost in costs.items())
        print(f"{title} per flow:", ", ".join(share for share in shares if share[-4:] != "0.00"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_hunt_options(parser)
    parser.add_argument("--periods", type=int, nargs="*", help="in epochs; the default is all")
    parser.add_argument("--cores", help="of replica 0, such as 0-7")
    parser.add_argument("--api", action="store_true", help="use an open connection instead")
    arguments = parser.parse_args()
    history = open_hunt_history(arguments)
    with run_replicas(history, arguments.cores) as process_id:
        measure_hunt(history, "beacon", history.epoch_count, process_id)  # Saves the coverage.
        wait_until_idle(process_id)
    print_costs(history)
    print("seconds/CPU seconds/MB read, for each run:")
    with run_replicas(history, arguments.cores) as process_id:
        for name in arguments.hunts:
            for count in arguments.periods or [history.epoch_count]:
                runs = [
                    measure_hunt(history, name, count, process_id, arguments.api)
                    for _ in range(arguments.repeats)
                ]
                print(f"{name} {count}:", *runs, flush=True)


if __name__ == "__main__":
    main()
