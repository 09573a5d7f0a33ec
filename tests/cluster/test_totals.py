"""Long-term totals on running clusters, in the data of earlier releases, and on the web page."""

import csv
import io
import json
import os
import shutil
import subprocess
from collections import Counter
from contextlib import ExitStack
from operator import itemgetter

import pytest
from browser import start_browser
from cluster_support import PROGRAM, start_cluster, wait_until
from collector_processes import CollectorProcesses
from collectors import run_process
from stored_release import RELEASE_DIRECTORIES, restore_collectors
from test_shard_addition import add_shard, write_scenario

GENERATED_DAY_COUNT = 366
OUTAGE_EPOCH_COUNT = 60


def read_totals(collectors, index, *options):
    """The rows of `matrix` from collector `index`, once it answers."""
    command = [PROGRAM, "matrix", "--format=json", *options, *collectors.get_client_options(index)]

    def read_output():
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert result.returncode != 2, result.stderr
        return result.stdout

    return json.loads(wait_until(read_output, 60, poll_seconds=0.2))


@pytest.mark.parametrize("release_directory", RELEASE_DIRECTORIES[2:], ids=lambda path: path.name)
def test_totals_of_a_stored_release_outlive_its_flows_and_a_wipe(release_directory, tmp_path):
    expected = Counter()
    for row in map(json.loads, (release_directory / "flows.jsonl").read_text().splitlines()):
        expected[row["protocol"]] += row["bytes"]
    collectors = restore_collectors(release_directory, tmp_path)
    stacks = [ExitStack() for _ in range(3)]

    def start_replica(index):
        stacks[index].enter_context(collectors.run_replica(index, "--retention-days=0"))

    def read_bytes(index):
        rows = read_totals(collectors, index, "--protocols", "--from=0")
        return {row["protocol"]: row["bytes"] for row in rows}

    def has_no_flows():
        output = collectors.try_client("query", "--from=0", "--format=json")
        return output and json.loads(output)["rows"] == []

    with stacks[0], stacks[1], stacks[2]:
        for index in range(3):
            start_replica(index)
        assert read_bytes(1) == expected
        wait_until(has_no_flows, 90, poll_seconds=0.5)
        assert read_bytes(0) == expected
        stacks[0].close()
        shutil.rmtree(collectors.get_data_directory(0))
        start_replica(0)
        assert read_bytes(0) == expected
        rows = read_totals(collectors, 0, "--dst-prefixes", "--from=0")
        assert sum(row["bytes"] for row in rows) == expected.total()


def test_totals_add_up_the_shards_from_their_first_epochs(tmp_path):
    scenario_path = write_scenario(tmp_path)
    with start_cluster(
        scenario_path, tmp_path / "run", "--demands"
    ) as cluster, ExitStack() as stack:
        add_shard(cluster)
        for index in range(3, 6):
            options = ["--config", cluster.config_path, "--data-directory", tmp_path / str(index)]
            command = [PROGRAM, "collector", f"--index={index}", *options]
            stack.enter_context(run_process(command, tmp_path / f"{index}.log"))
        period = {
            "epoch": cluster.first_epoch,
            "epoch_count": len(cluster.wait_for_summary()["epochs"]),
        }
        groups = cluster.get_json("/v1/flows", group_by="protocol", format="json", **period)["rows"]
        rows = cluster.get_json("/v1/totals", kind="protocols", **period)
        get_counts = itemgetter("protocol", "flows", "bytes")
        assert sorted(map(get_counts, rows)) == sorted(map(get_counts, groups))


@pytest.fixture(scope="module")
def collectors(tmp_path_factory):
    processes = CollectorProcesses(tmp_path_factory.mktemp("year"), router_count=4)
    processes.initialize_deployment()
    first, *others = map(processes.get_data_directory, range(3))
    arguments = [first, str(GENERATED_DAY_COUNT), "4", "1"]
    subprocess.run([PROGRAM.with_name("write_totals"), *arguments], check=True)
    for other in others:
        shutil.copytree(first, other, copy_function=os.link)
    with ExitStack() as stack:
        for index in range(3):
            stack.enter_context(processes.run_replica(index))
        read_totals(processes, 0, "--protocols", "--from=2d")
        yield processes
    shutil.rmtree(processes.directory)


def test_a_years_percentile_and_peak_are_those_of_its_five_minute_rows(collectors):
    options = ["--links", "--from=400d", "--match=r0", "--match=r1", "--limit=1"]
    [year] = read_totals(collectors, 1, *options, "--interval=all")
    steps = read_totals(collectors, 2, *options, "--interval=5m")
    rates = sorted(row["mean_bps"] for row in steps if row["mean_bps"] is not None)
    assert 0 <= len(rates) - (GENERATED_DAY_COUNT * 288 - OUTAGE_EPOCH_COUNT // 5) < 288
    assert year["bytes"] == sum(row["bytes"] for row in steps)
    assert (year["p95_bps"], year["peak_bps"]) == (rates[-1 - len(rates) // 20], rates[-1])
    assert year["epoch_count"] - year["incomplete_epoch_count"] == 5 * len(rates)


def test_capacity_view_shows_a_year_of_each_kind(collectors):
    directory = collectors.get_config_path().parent
    url = collectors.get_client_options(0)[-1]
    with start_browser(collectors.directory, directory / "ca.crt") as page:
        page.open_url(url)
        page.sign_in((directory / "operator/api.token").read_text().strip())
        page.click_element("#views a", "Capacity")
        page.wait_for_text("#capacity-chart", "Each step is a day")
        [largest] = read_totals(collectors, 0, "--links", "--from=365d", "--interval=all")[:1]
        first, second, *_ = page.read_table("#capacity-table")
        assert first["Series"] == f"{largest['source']} → {largest['target']}"
        shown_bps = float(first["95th percentile"].removesuffix(" Gbit/s")) * 1e9
        assert shown_bps == pytest.approx(largest["p95_bps"], rel=1e-3)
        assert f"95th percentile: {first['95th percentile']}" in page.get_text("#capacity-chart")
        assert [
            count > 360
            for count in page.evaluate_all(
                "#capacity-chart path", "element.getAttribute('d').split('H').length"
            )
        ] == [True, True]
        page.click_element("#capacity-table a", second["Series"])
        page.wait_for_text("#capacity-chart h2", second["Series"])

        for kind, text in [
            ("Router ports", "r0 customer-1 ingress"),
            ("Traffic matrix", "Estimated from samples"),
            ("Protocols", "at least 0% on every path"),
            ("Destination ports", "tcp 443"),
            ("Source prefixes", "10.0.0.0/24"),
        ]:
            page.select_option("#capacity_kind", kind)
            page.wait_for_text("#capacity-chart", text)
        assert page.read_table("#capacity-table")[-1]["Series"] == "All others"

        page.enter_text("#capacity_match", "10.0.37.0/24\n")
        page.wait_for_text("#capacity-chart h2", "10.0.37.0/24")
        page.enter_text("#from", "12d")
        page.enter_text("#to", "8d\n")
        page.wait_for_text("#capacity-chart", "Each step is 30 minutes")
        assert f"{OUTAGE_EPOCH_COUNT} of" in page.get_text("#capacity-chart")
        text = page.download_file("#capacity-table", "src_prefixes.csv")
        assert [row["mean_bps"] for row in csv.DictReader(io.StringIO(text))].count("") == 2
        page.enter_text("#capacity_match", "<b>none</b>\n")
        page.wait_for_text("#capacity-table", "No data in this period")
