"""A search for the src_addr that a row shows must find that row.

An IPv6 packet has the IPv4-mapped source ::ffff:192.0.2.7, as the ICMPv6 errors of 6PE routers do.
--control uses the source 2001:db8::7 instead.
"""

import json

from capture_scenario import record_flows
from harness import IS_CONTROL, run_check, run_program


def has_bug(cluster):
    source = "2001:db8::7" if IS_CONTROL else "::ffff:c000:207"
    prefix = "2001:db8::/96" if IS_CONTROL else "::ffff:0:0/96"
    record_flows(cluster, [source, "192.0.2.7", "198.51.100.9"])
    list_path = cluster.directory / "bogons.txt"
    list_path.write_text(prefix + "\n")
    is_wrong = False
    for options in (
        ["--filter", "ipv6"],
        ["--src-addr", source],
        ["--filter", f"ipv6 and src host {source}"],
        ["--prefix-list", "src_addr", "--prefix-file", list_path],
    ):
        output = run_program(
            "query",
            "--group-by",
            "src_addr",
            "--format",
            "jsonl",
            *options,
            "--config",
            cluster.config_path,
        ).stdout
        actual = sorted(json.loads(line)["src_addr"] for line in output.splitlines())
        print(f"{' '.join(map(str, options))}: expected {[source]}, actual {actual}")
        is_wrong |= actual != [source]
    return is_wrong


run_check(has_bug)
