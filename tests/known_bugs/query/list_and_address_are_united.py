"""A row must match both an address list and --address, or the pair must be refused.

--control gives the prefix as --src-addr instead.
"""

import json

from capture_scenario import record_flows
from harness import IS_CONTROL, run_check, run_program


def has_bug(cluster):
    record_flows(cluster, ["192.0.2.7", "192.0.2.8", "198.51.100.9"])
    list_path = cluster.directory / "list.txt"
    list_path.write_text("192.0.2.7\n198.51.100.9\n")
    result = run_program(
        "query",
        "--group-by",
        "src_addr",
        "--format",
        "jsonl",
        "--prefix-file",
        list_path,
        "--src-addr" if IS_CONTROL else "--address",
        "192.0.2.0/24",
        "--config",
        cluster.config_path,
        check=False,
    )
    actual = sorted(json.loads(line)["src_addr"] for line in result.stdout.splitlines())
    print(f"expected ['192.0.2.7'] or status 2, actual {actual} and status {result.returncode}")
    return actual != ["192.0.2.7"] and (IS_CONTROL or result.returncode != 2)


run_check(has_bug)
