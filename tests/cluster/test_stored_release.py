import json

from cluster_support import parse_json_lines, wait_until
from stored_release import DATA_DIRECTORY, FIRST_EPOCH, run_restored_collectors


def select_fields(rows, fields):
    return sorted([row[field] for field in fields] for row in rows)


def test_data_of_release_0_1_0_opens_whole(tmp_path):
    period = [f"--from={FIRST_EPOCH * 4}", f"--to={(FIRST_EPOCH + 2) * 4}"]
    with run_restored_collectors(tmp_path) as collectors:

        def read_output(command, output_format):
            options = [*period, f"--format={output_format}"]
            return wait_until(lambda: collectors.try_client(command, *options), 60)

        flows = parse_json_lines(read_output("query", "jsonl"))
        coverage = json.loads(read_output("coverage", "json"))
        [statement] = json.loads(read_output("billing", "json"))

    expected = parse_json_lines((DATA_DIRECTORY / "flows.jsonl").read_text())
    assert select_fields(flows, expected[0]) == select_fields(expected, expected[0])
    assert coverage["is_final"] and coverage["min_coverage"] == 1
    assert statement["inbound_bytes"] == sum(row["bytes"] for row in expected)
