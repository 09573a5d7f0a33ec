"""--ingress must not state, with 99% confidence, that flows entered at a transit router.

The routers form the chain a - b - c - d, and all flows go from a to d. The processes of a and b,
as of one site, are down for the queried epochs; both still forward. --control stops only a.
"""

import json
import time

from harness import EPOCH_SECONDS, IS_CONTROL, run_check, run_program


def has_bug(cluster):
    topology_path = cluster.directory / "links.csv"
    topology_path.write_text("source,target,weight\na,b,1\nb,c,1\nc,d,1\n")
    cluster.create(
        "--ideal",
        "--topology",
        topology_path,
        "--budget",
        400,
        router_count=None,
        epoch_count=5,
        demands="source,target,flows\na,d,1000\n",
    )
    with cluster.scenario_path.open("a") as scenario:
        for name in "a" if IS_CONTROL else "ab":
            scenario.write(
                f'\n[[event]]\nat = 1\nkind = "kill"\nnode = "router:{name}"\n' "duration = 8\n"
            )
    cluster.start_collectors(range(3))
    cluster.start_testbed()
    end_seconds = (cluster.first_epoch + 4) * EPOCH_SECONDS
    time.sleep(max(0, end_seconds + 4 - time.time()))
    output = run_program(
        "query",
        "--from",
        end_seconds - 3 * EPOCH_SECONDS,
        "--to",
        end_seconds,
        "--ingress",
        "--format",
        "jsonl",
        "--config",
        cluster.config_path,
    ).stdout
    rows = [json.loads(line) for line in output.splitlines()]
    assert sum(row["flows"] for row in rows) > 0, "c and d recorded no flow"
    print("expected: ingress_router a, or null; for any other router, share_low 0")
    print("actual:", output, end="")
    return any(row["ingress_router"] not in ("a", None) and row["share_low"] > 0 for row in rows)


run_check(has_bug)
