"""Time aggregations with all collectors, the client and DuckDB confined to the same cores."""

import argparse
import os
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from urllib.parse import urlencode

from collectors import (
    EPOCH_SECONDS,
    LOADER,
    PROGRAM,
    REPLICA_COUNT,
    ApiConnection,
    Collectors,
    measure_command,
    read_cpu_seconds,
)
from duckdb_peer import FLOW_FIELDS, DuckDbPeer, choose_statement

PERIOD_OPTIONS = ["--from=1d", "--format=csv"]
COUNTERS = "count(*), sum(packets), sum(bytes) b FROM {table}"
# The options of `flowstitch query`, and the same query in SQL without its key columns.
QUERIES = {
    "total": ("--total", f"SELECT {COUNTERS}"),
    "filtered": ("--total --filter=bytes>100", f"SELECT {COUNTERS} WHERE bytes > 100"),
    "epochs": (
        "--group-by=epoch --order-by=bytes",
        f"SELECT {COUNTERS} GROUP BY epoch ORDER BY b DESC",
    ),
    **{
        name: (
            f"--group-by={fields} --top=10",
            f"SELECT {COUNTERS} GROUP BY {keys} ORDER BY b DESC LIMIT 10",
        )
        for name, fields, keys in [
            ("ports", "dst_port", "dst_port"),
            ("sources", "src_addr", "{source}"),
            ("pairs", "src_addr,dst_addr", "{source}, {destination}"),
        ]
    },
    "distinct": (
        "--group-by=src_addr --distinct=dst_addr --top=10",
        "SELECT count(DISTINCT ({destination})) d, "
        + COUNTERS
        + " GROUP BY {source} ORDER BY d DESC LIMIT 10",
    ),
}
# Counting the groups requires all of them, so this query takes many seconds.
SLOW_QUERY = ["--group-by=src_addr,dst_addr", "--top=10", "--count"]
IDLE_POLL_SECONDS = 0.05


@contextmanager
def run_shards(collectors: Collectors, shard_count: int) -> Iterator[list[int]]:
    """Yield the process ids once the collectors answer."""
    with ExitStack() as stack:
        indexes = range(shard_count * REPLICA_COUNT)
        process_ids = [stack.enter_context(collectors.run_replica(index)) for index in indexes]
        collectors.process_id = process_ids[0]
        collectors.wait_until_ready()
        yield process_ids


def prepare_deployment(
    arguments: argparse.Namespace, directory: Path, shard_count: int
) -> Collectors:
    collectors = Collectors(directory / f"shards-{shard_count}", arguments.routers)
    if not collectors.directory.exists():
        collectors.directory.mkdir()
        collectors.initialize_deployment(
            "--collectors", *["127.0.0.1"] * shard_count * REPLICA_COUNT
        )
        with run_shards(collectors, shard_count):
            workload = [arguments.seed, arguments.first_epoch, arguments.routers, arguments.epochs]
            measure_command([LOADER, "upload-period", collectors.get_config_path(), *workload])
            for index in range(shard_count * REPLICA_COUNT):
                epochs = range(arguments.first_epoch, arguments.first_epoch + arguments.epochs)
                collectors.wait_for_cache_files(index, epochs, "flow.rollup")
    return collectors


def load_peer(peer: DuckDbPeer, collectors: Collectors) -> None:
    command = [PROGRAM, "query", "--config", collectors.get_config_path(), *PERIOD_OPTIONS]
    with tempfile.NamedTemporaryFile(dir=peer.directory, suffix=".csv") as file:
        subprocess.run([*map(str, command), "-q", "--fields", FLOW_FIELDS], stdout=file, check=True)
        peer.load_flows(Path(file.name))


def convert_to_target(options: list[str]) -> str:
    """The API request that equals these options of `flowstitch query`."""
    pairs = (option.removeprefix("--").partition("=") for option in options)
    return "/v1/flows?" + urlencode(
        [(name.replace("-", "_"), value or "true") for name, _, value in pairs]
    )


def compare_query(name: str, repeats: int, collectors: Collectors, peer: DuckDbPeer | None) -> None:
    """Time both systems with a new process per query, and in a session that stays open."""
    query, template = QUERIES[name]
    fields = ("distinct," if "--distinct" in query else "") + "flows,packets,bytes"
    options = [*PERIOD_OPTIONS, *query.split(), f"--fields={fields}"]
    connection = ApiConnection(collectors.get_config_path())
    clients = {
        "command": partial(collectors.measure_query, options),
        "session": partial(connection.measure_request, convert_to_target(options)),
    }
    seconds = defaultdict(list)
    with ExitStack() as stack:
        rows = clients["command"]().output.split()[1:]
        clients["session"]()
        if peer:
            measure_statement = stack.enter_context(peer.open_session())
            statement = choose_statement(template, measure_statement)
            clients["DuckDB command"] = partial(peer.measure_new_process, statement)
            clients["DuckDB session"] = partial(measure_statement, statement)
        for _ in range(repeats):
            for label, measure_client in clients.items():
                result = measure_client()
                if result.output.removeprefix(fields).split() != rows:
                    raise SystemExit(f"{name}: {label} gave {result.output}, expected {rows}")
                seconds[label].append(result.wall_seconds)
    figures = (
        f"{label} {statistics.median(values):.3f} ({min(values):.3f}-{max(values):.3f})"
        for label, values in seconds.items()
    )
    print(f"{name}: {', '.join(figures)}", flush=True)


def measure_cancellation_seconds(collectors: Collectors, process_ids: list[int]) -> float:
    """The time from the end of a client until all collectors together use less than half a core."""
    command = [PROGRAM, "query", "--config", collectors.get_config_path(), *PERIOD_OPTIONS]
    with subprocess.Popen([*map(str, command), *SLOW_QUERY]) as client:
        time.sleep(1)
        if client.poll() is not None:
            raise SystemExit("the query ended before its cancellation; use more flows")
        client.kill()
    start = time.monotonic()
    while True:
        before = sum(map(read_cpu_seconds, process_ids))
        time.sleep(IDLE_POLL_SECONDS)
        if sum(map(read_cpu_seconds, process_ids)) - before < IDLE_POLL_SECONDS / 2:
            return time.monotonic() - start


def measure_aggregations(arguments: argparse.Namespace, directory: Path) -> None:
    deployments = {
        count: prepare_deployment(arguments, directory, count) for count in arguments.shards
    }
    peer = DuckDbPeer(arguments.duckdb, directory, arguments.cores) if arguments.duckdb else None
    if peer and not peer.get_database_path().exists():
        with run_shards(deployments[arguments.shards[0]], arguments.shards[0]):
            load_peer(peer, deployments[arguments.shards[0]])
    if arguments.repeats == 0:
        return
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: arguments.cores])
    for shard_count, collectors in deployments.items():
        print(f"{shard_count} shard(s), wall seconds:")
        with run_shards(collectors, shard_count) as process_ids:
            for name in QUERIES:
                compare_query(name, arguments.repeats, collectors, peer)
            print(f"cancellation: {measure_cancellation_seconds(collectors, process_ids):.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duckdb", type=Path, help="DuckDB's command-line client")
    parser.add_argument("--directory", type=Path, help="keep the data here for later runs")
    parser.add_argument("--shards", type=int, nargs="+", default=[1, 4])
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--routers", type=int, default=400, help="each has 30,000 flows per epoch")
    parser.add_argument("--epochs", type=int, default=5)
    parser.add_argument("--repeats", type=int, default=3, help="0 only prepares the data")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    arguments.first_epoch = int(time.time()) // EPOCH_SECONDS - arguments.epochs
    with tempfile.TemporaryDirectory() as directory:
        measure_aggregations(arguments, arguments.directory or Path(directory))


if __name__ == "__main__":
    main()
