"""Adds a shard while the testbed replays traffic, and lets its oracle check every epoch."""

import json
import subprocess
import time
import tomllib
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import pytest
from cluster_support import (
    PROGRAM,
    append_table,
    generate_scenario,
    parse_json_lines,
    run_flowstitch,
    start_cluster,
    wait_until,
)
from collectors import find_free_ports, run_process
from mrt_dumps import encode_dump, make_route, parse_prefix

EPOCH_COUNT = 5


def write_scenario(directory):
    """The collectors and routers restart in the first epoch, while the shard is published."""
    path = generate_scenario(directory, f"--epochs={EPOCH_COUNT}", routers=4, flows=1000)
    rows = [line.split(",") for line in (directory / "links.csv").read_text().splitlines()[1:]]
    for index in range(3):
        append_table(
            path, "event", at=1 + index, kind="kill", node=f"collector:{index}", duration=0.1
        )
    for name in sorted({name for row in rows for name in row[:2]}):
        append_table(path, "event", at=3.5, kind="kill", node=f"router:{name}", duration=0.1)
    return path


def add_shard(cluster):
    """Returns the new shard's first epoch, which is the fourth of the run."""
    config_path = Path(cluster.config_path)
    epoch_seconds = cluster.description["epoch_us"] / 1e6
    delay_seconds = (cluster.first_epoch + 1.5) * epoch_seconds - time.time()
    options = ["--add-shard", *["127.0.0.1"] * 3, f"--shard-delay-seconds={delay_seconds}"]
    output = run_flowstitch("init", "--update", *options, "--output", config_path.parent).stdout
    assert f"which stores flows from epoch {cluster.first_epoch + 3}" in output

    # The ports after the testbed's may be in use.
    text = config_path.read_text()
    collectors = tomllib.loads(text)["collector"][3:]
    addresses = [collector[key] for collector in collectors for key in ("address", "api_address")]
    for port, address in enumerate(addresses, find_free_ports()):
        text = text.replace(address, f"127.0.0.1:{port}")
    config_path.write_text(text)
    command = [PROGRAM, "publish", "--timeout=0", f"--config={config_path}"]

    def try_publish():
        """Fails until two collectors run."""
        subprocess.run(command, timeout=60)
        return config_path.with_name("revision").exists()

    wait_until(try_publish, 60)
    return cluster.first_epoch + 3


def check_routes(cluster, directory, shard_epoch, new_url):
    """The added shard has no table of its own. The origin changes with its second epoch."""
    epoch_seconds = cluster.description["epoch_us"] // 10**6
    for origin, epoch in enumerate((cluster.first_epoch, shard_epoch + 1), 1):
        table = {parse_prefix(text): make_route(origin) for text in ("0.0.0.0/0", "::/0")}
        (directory / "rib").write_bytes(encode_dump(epoch * epoch_seconds, table))
        cluster.run_client("routes", "import", directory / "rib", f"--url={new_url}")
    for first_epoch, url in [(cluster.first_epoch, cluster.api_urls[0]), (shard_epoch, new_url)]:
        options = ["query", *format_period(cluster, first_epoch), f"--url={url}", "--format=jsonl"]
        expected = Counter()
        for row in parse_json_lines(cluster.run_client(*options, "--group-by=epoch")):
            expected[1 if row["epoch"] <= shard_epoch else 2] += row["bytes"]
        rows = parse_json_lines(cluster.run_client(*options, "--group-by=src_as"))
        assert len(rows) == 2 and {row["src_as"]: row["bytes"] for row in rows} == expected


def format_period(cluster, first_epoch):
    epoch_seconds = cluster.description["epoch_us"] // 10**6
    end_epoch = cluster.first_epoch + EPOCH_COUNT
    return [f"--from={first_epoch * epoch_seconds}", f"--to={end_epoch * epoch_seconds}"]


def check_samples(cluster, shard_epoch):
    """Includes the epoch before the added shard, whose samples arrive in its first epoch."""
    options = [*format_period(cluster, shard_epoch - 1), "--group-by=epoch", "--format=json"]

    def find_complete_rows():
        answer = json.loads(cluster.run_client("query", "--sampled", *options))
        return answer["summary"]["sample"]["gap_count"] == 0 and answer["rows"]

    expected = Counter()
    for flow in cluster.read_dump("truth"):
        if flow["epoch"] >= shard_epoch - 1:
            expected[flow["epoch"]] += flow["bytes"]
    rows = wait_until(find_complete_rows, 60)
    assert {row["epoch"]: row["bytes"] for row in rows} == pytest.approx(expected, rel=0.1)


def test_added_shard_takes_half_of_the_later_flows_and_no_answer_changes(tmp_path):
    scenario_path = write_scenario(tmp_path)
    with start_cluster(
        scenario_path, tmp_path / "run", "--demands"
    ) as cluster, ExitStack() as stack:
        shard_epoch = add_shard(cluster)
        for index in range(3, 6):
            options = ["--config", cluster.config_path, "--data-directory", tmp_path / str(index)]
            command = [PROGRAM, "collector", f"--index={index}", *options]
            stack.enter_context(run_process(command, tmp_path / f"{index}.log"))
        summary = cluster.wait_for_summary()
        assert summary["violations"] == []
        for epoch in summary["epochs"][2:]:
            assert epoch["missing_flow_count"] == 0

        def count_records(epoch, **parameters):
            [row] = cluster.get_json("/v1/epochs", epoch=epoch, **parameters)["epochs"]
            return row["record_count"]

        shares = [
            count_records(epoch, local_shard="true") / count_records(epoch)
            for epoch in (shard_epoch - 1, shard_epoch)
        ]
        assert shares[0] == 1 and 0.4 < shares[1] < 0.6

        options = ["query", f"--epoch={shard_epoch - 1}", "--format=json"]
        assert json.loads(cluster.run_client(*options))["summary"]["coverage"]["min_coverage"] == 1
        new_collector = tomllib.loads(Path(cluster.config_path).read_text())["collector"][3]
        options += [
            "--config",
            cluster.config_path,
            f"--url=https://{new_collector['api_address']}",
        ]
        assert "ask a collector of shard 0" in run_flowstitch(*options, expected_status=1).stderr
        check_routes(cluster, tmp_path, shard_epoch, f"https://{new_collector['api_address']}")
        check_samples(cluster, shard_epoch)

        period = {"epoch": cluster.first_epoch, "epoch_count": shard_epoch - cluster.first_epoch}
        routes = ["flows", "records", "epochs", "coverage", "billing", "matrix", "links"]
        requests = [(route, period) for route in routes]
        requests.append(("flows", period | {"group_by": "protocol", "format": "json"}))
        requests += [(route, {"epoch": shard_epoch - 1}) for route in ("report", "report/routers")]
        table_path = tmp_path / "customers.csv"
        start_seconds = cluster.description["start_us"] // 10**6
        table_path.write_text(f"customer,prefix,from\nacme,0.0.0.0/0,{start_seconds}\n")
        cluster.run_client("billing", "register", table_path)

        def read_responses():
            texts = (cluster.get_text(f"/v1/{route}", **query) for route, query in requests)
            # Rows have no order, and in JSON each but the first follows a comma.
            return [sorted(line.lstrip(",") for line in text.splitlines()) for text in texts]

        # Only epochs that can expire make a request ask the other shards for their retention.
        expirable_seconds = (shard_epoch + 3) * cluster.description["epoch_us"] / 1e6
        wait_until(lambda: time.time() > expirable_seconds, 60)
        expected_responses = read_responses()
        stack.close()  # Stops the added shard.
        assert read_responses() == expected_responses
        options = ["query", "--sampled", *format_period(cluster, cluster.first_epoch)]
        assert cluster.run_client(*options, expected_status=1) == ""
