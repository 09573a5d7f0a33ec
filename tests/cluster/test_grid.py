"""A 12 by 12 grid of equal weights, which has 41 million shortest paths."""

import json
import time
from contextlib import ExitStack
from itertools import product
from math import comb

from cluster_support import run_flowstitch, wait_until
from collector_processes import CollectorProcesses
from collectors import EPOCH_SECONDS, LOADER, find_free_ports, measure_command

SIDE = 12
PUBLICATION_DEADLINE_SECONDS = 30


def initialize_grid(collectors):
    cells = list(product(range(SIDE), repeat=2))
    links = [f"r{x}-{y},r{x - 1}-{y},1\n" for x, y in cells if x > 0]
    links += [f"r{x}-{y},r{x}-{y - 1},1\n" for x, y in cells if y > 0]
    links_path = collectors.directory / "links.csv"
    links_path.write_text("source,target,weight\n" + "".join(links))
    options = ["--output", collectors.get_config_path().parent, "--first-port", find_free_ports()]
    run_flowstitch("init", "--topology", links_path, *options)


def test_a_grid_without_demands_gives_flows_a_bill_and_a_report(tmp_path):
    """No router sends a manifest, so no two paths have the same gaps."""
    collectors = CollectorProcesses(tmp_path, SIDE * SIDE)
    initialize_grid(collectors)
    epoch = int(time.time()) // EPOCH_SECONDS - 3
    period = ["--from", epoch * EPOCH_SECONDS, "--to", (epoch + 1) * EPOCH_SECONDS]
    customers_path = tmp_path / "customers.csv"
    customers_path.write_text("customer,prefix,from\na,0.0.0.0/0,2020-01-01\na,::/0,2020-01-01\n")

    def fetch_json(*arguments):
        return json.loads(run_flowstitch(*arguments, *collectors.get_client_options(0)).stdout)

    with ExitStack() as stack:
        for index in range(3):
            stack.enter_context(collectors.run_replica(index))
        wait_until(lambda: collectors.try_client("billing", "register", customers_path))
        command = [LOADER, "upload-period", collectors.get_config_path(), 1, epoch, 1, 1]
        [expected] = measure_command(command).parse_rows()
        report = collectors.measure_request(f"/v1/report?epoch={epoch}&limit=20")
        total = fetch_json("query", "--total", "--format=jsonl", *period)
        [bill] = fetch_json("billing", "--format=json", *period)

    assert report.wall_seconds < PUBLICATION_DEADLINE_SECONDS
    report = json.loads(report.output)
    coordinates = product(range(SIDE), repeat=4)
    path_count = sum(comb(abs(a - b) + abs(c - d), abs(a - b)) for a, b, c, d in coordinates)
    assert (report["path_count"], report["min_coverage"]) == (path_count, 0)
    assert len(report["paths"]) == 20
    assert total["bytes"] == bill["outbound_bytes"] == expected["bytes"]
