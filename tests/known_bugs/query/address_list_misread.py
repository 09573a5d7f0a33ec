"""A row of an address list must be read as documented, or be refused with status 2.

concatenated.txt has 1,000 single addresses before its rows of address and prefix length.
commented.txt has an entry in a `;` comment. --control has only 900 single addresses, and a space
after the semicolon.
"""

import json

from capture_scenario import record_flows
from harness import IS_CONTROL, run_check, run_program

HOST_ROWS = "".join(
    f"10.{index // 250}.{index % 250}.1\n" for index in range(900 if IS_CONTROL else 1000)
)
LISTS = {
    "concatenated.txt": (
        HOST_ROWS + "192.0.2.0,24\n198.51.100.0,24\n",
        ["192.0.2.7", "198.51.100.9"],
    ),
    "commented.txt": (f"192.0.2.7\n;{' ' * IS_CONTROL}198.51.100.9\n", ["192.0.2.7"]),
}


def has_bug(cluster):
    record_flows(cluster, ["192.0.2.7", "198.51.100.9"])
    is_wrong = False
    for name, (content, expected) in LISTS.items():
        (cluster.directory / name).write_text(content)
        result = run_program(
            "query",
            "--prefix-file",
            cluster.directory / name,
            "--group-by",
            "src_addr",
            "--format",
            "jsonl",
            "--config",
            cluster.config_path,
            check=False,
        )
        assert result.returncode in (0, 2), result.stderr
        actual = sorted(json.loads(line)["src_addr"] for line in result.stdout.splitlines())
        print(
            f"{name}: expected {expected} or status 2, "
            f"actual {actual} with status {result.returncode}"
        )
        is_wrong |= result.returncode == 0 and actual != expected
    return is_wrong


run_check(has_bug)
