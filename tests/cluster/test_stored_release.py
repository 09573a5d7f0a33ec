import json

import pytest
from cluster_support import parse_json_lines, wait_until
from stored_release import RELEASE_DIRECTORIES, read_first_epoch, run_restored_collectors


def select_fields(rows, fields):
    return sorted([row[field] for field in fields] for row in rows)


@pytest.mark.parametrize("release_directory", RELEASE_DIRECTORIES, ids=lambda path: path.name)
def test_stored_data_opens_whole(release_directory, tmp_path):
    first_epoch = read_first_epoch(release_directory)
    period = [f"--from={first_epoch * 4}", f"--to={(first_epoch + 2) * 4}"]
    with run_restored_collectors(release_directory, tmp_path) as collectors:

        def read_output(command, output_format):
            options = [*period, f"--format={output_format}"]
            return wait_until(lambda: collectors.try_client(command, *options), 60)

        flows = parse_json_lines(read_output("query", "jsonl"))
        coverage = json.loads(read_output("coverage", "json"))
        [statement] = json.loads(read_output("billing", "json"))

    expected = parse_json_lines((release_directory / "flows.jsonl").read_text())
    assert select_fields(flows, expected[0]) == select_fields(expected, expected[0])
    assert coverage["is_final"] and coverage["min_listed_coverage"] == 1
    # Earlier routers did not record discarded packets.
    assert coverage["min_coverage"] == (0 if release_directory.name < "release-0.4.0" else 1)
    assert statement["inbound_bytes"] == sum(row["bytes"] for row in expected)
    assert statement["is_closed"] == (release_directory.name >= "release-0.5.0")
