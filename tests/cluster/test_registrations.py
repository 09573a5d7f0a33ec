"""Changes the customers of running collectors, which hold the flows of a stored release."""

import json
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone

import pytest
from cluster_support import REPOSITORY, parse_json_lines, run_flowstitch, wait_until
from stored_release import read_first_epoch, run_restored_collectors

RELEASE_DIRECTORY = REPOSITORY / "tests/data/release-0.4.0"
START_SECONDS = read_first_epoch(RELEASE_DIRECTORY) * 4
PERIOD = [f"--from={START_SECONDS}", f"--to={START_SECONDS + 8}"]


@pytest.fixture(scope="module")
def run_billing(tmp_path_factory):
    directory = tmp_path_factory.mktemp("registrations")
    with run_restored_collectors(RELEASE_DIRECTORY, directory) as collectors:
        wait_until(lambda: collectors.try_client("billing", "customers", "--format=json"), 60)

        def run_command(*arguments, table=None, expected_status=0, fails_over=False):
            if table:
                (directory / "table.csv").write_text(table)
                arguments += (directory / "table.csv",)
            options = collectors.get_client_options(0)
            if fails_over:
                options = ["--config", collectors.get_config_path()]
            return run_flowstitch("billing", *arguments, *options, expected_status=expected_status)

        yield run_command


def list_end_dates(run_billing):
    rows = json.loads(run_billing("customers", "--format=json").stdout)
    return {row["prefix"]: row["to"] and row["to"][:10] for row in rows}


def test_a_backdated_customer_has_a_complete_bill_at_once(run_billing):
    flows = parse_json_lines((RELEASE_DIRECTORY / "flows.jsonl").read_text())
    address = flows[0]["dst_addr"]
    run_billing("register", table=f"customer,prefix,from\nbackdated,{address},2020-01-01\n")
    [bill] = json.loads(run_billing(*PERIOD, "--customer=backdated", "--format=json").stdout)
    assert bill["inbound_bytes"] == sum(row["bytes"] for row in flows if row["dst_addr"] == address)
    assert bill["missing_epoch_count"] == 0
    assert max(map(len, run_billing(*PERIOD, "--format=table").stdout.splitlines())) <= 80


def test_an_end_date_and_a_withdrawal_stay(run_billing):
    table = "customer,prefix,from,to\nending,203.0.113.0/25,2020-01-01,\n"
    run_billing("register", table=table)
    run_billing("register", table=table.replace(",\n", ",2020-06-01\n"))
    assert list_end_dates(run_billing)["203.0.113.0/25"] == "2020-06-01"

    table = "customer,prefix,from\nleaving,203.0.113.128/25,2020-01-01\n"
    run_billing("register", table=table)
    run_billing("withdraw", table="prefix,from\n203.0.113.128/25,2020-03-01\n")
    assert "--reinstate" in run_billing("register", table=table, expected_status=2).stderr
    assert list_end_dates(run_billing)["203.0.113.128/25"] == "2020-03-01"


def test_a_replacement_ends_the_omitted_prefixes(run_billing):
    run_billing("register", table="customer,prefix,from\nomitted,198.51.100.0/24,2020-01-01\n")
    table = "customer,prefix\nremaining,192.0.2.0/24\n"
    changes = json.loads(run_billing("register", "--replace", "--dry-run", table=table).stdout)
    assert "198.51.100.0/24" in {row["prefix"] for row in changes["changes"]}
    assert list_end_dates(run_billing)["198.51.100.0/24"] is None
    run_billing("register", "--replace", table=table)
    end_dates = list_end_dates(run_billing)
    assert [prefix for prefix, date in end_dates.items() if date is None] == ["192.0.2.0/24"]


def test_a_month_is_closed_in_its_time_zone(run_billing):
    run_billing("register", table="customer,prefix,from\nold,198.18.0.0/24,2019-01-01\n")
    month = ["--month=2019-07", "--time-zone=Europe/Amsterdam"]
    assert "--allow-incomplete" in run_billing("close", *month, expected_status=2).stderr
    result = json.loads(run_billing("close", "--allow-incomplete", *month).stdout)
    assert datetime.fromisoformat(result["from"]) == datetime(2019, 6, 30, 22, tzinfo=timezone.utc)
    [bill] = json.loads(run_billing(*month, "--format=json").stdout)
    assert bill["is_closed"]
    table = "prefix,from\n198.18.0.0/24,2019-07-15\n"
    assert "is closed" in run_billing("withdraw", table=table, expected_status=2).stderr


def test_concurrent_registrations_are_all_saved(run_billing, tmp_path):
    prefixes = [f"100.64.{index}.0/24" for index in range(6)]

    def register_prefix(index):
        path = tmp_path / f"{index}.csv"
        path.write_text(f"customer,prefix\nconcurrent-{index},{prefixes[index]}\n")
        result = run_billing("register", path, fails_over=True)
        return json.loads(result.stdout)["changed_count"]

    with ThreadPoolExecutor(len(prefixes)) as executor:
        assert list(executor.map(register_prefix, range(len(prefixes)))) == [1] * len(prefixes)
    assert list_end_dates(run_billing).keys() >= set(prefixes)
