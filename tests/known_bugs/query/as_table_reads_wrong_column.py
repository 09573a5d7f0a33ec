"""The AS number must come from the column `asn`, and from pmacct's origin AS.

--control has the same tables without the further AS column, and with pmacct's next hop.
"""

import json

from capture_scenario import record_flows
from harness import IS_CONTROL, run_check, run_program

TABLES = {
    "ipinfo.jsonl": '{"network":"192.0.2.0/24","asn":"AS64500","as_name":"A","as_domain":""}\n'
    '{"network":"10.0.0.0/8","asn":"AS64501","as_name":"B","as_domain":"b.test"}\n',
    "ranked.json": '[{"prefix":"192.0.2.0/24","asn":64500,"as_rank":1234}]\n',
    "routes.csv": "prefix,neighbor_as,asn\n192.0.2.0/24,64496,64500\n",
    "pmacct.lst": "customer1,64496_64500,192.0.2.0/24\n",
}
CONTROL_TABLES = {
    "ipinfo.jsonl": TABLES["ipinfo.jsonl"].replace("as_domain", "domain"),
    "ranked.json": TABLES["ranked.json"].replace("as_rank", "rank"),
    "routes.csv": TABLES["routes.csv"].replace("neighbor_as", "neighbor"),
    "pmacct.lst": "customer1,10.0.0.1,64496_64500,192.0.2.0/24\n",
}


def has_bug(cluster):
    record_flows(cluster, ["192.0.2.7"])
    is_wrong = False
    for name, content in (CONTROL_TABLES if IS_CONTROL else TABLES).items():
        (cluster.directory / name).write_text(content)
        result = run_program(
            "query",
            "--as-table",
            cluster.directory / name,
            "--group-by",
            "src_as",
            "--format",
            "jsonl",
            "--config",
            cluster.config_path,
            check=False,
        )
        assert result.returncode in (0, 2), result.stderr
        actual = "status 2" if result.returncode else json.loads(result.stdout)["src_as"]
        print(f"{name}: src_as of 192.0.2.7: expected 64500 or status 2, actual {actual}")
        is_wrong |= actual not in (64500, "status 2")
    return is_wrong


run_check(has_bug)
