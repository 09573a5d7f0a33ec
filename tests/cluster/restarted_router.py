"""A star of four routers that records two epochs. One edge router restarts in the second."""

from contextlib import contextmanager

from cluster_support import append_table, start_cluster

RESTARTED_ROUTER = "<img src=x>"
EDGE_ROUTERS = ("ams", "fra", RESTARTED_ROUTER)
SCENARIO = """seed = 1
epoch_seconds = 4
epoch_count = 2
record_budget = 5000
topology = "links.csv"
demands = "demands.csv"
"""


@contextmanager
def run_restart_scenario(directory, *options):
    """Yields the Cluster after its check. `options` go to `flowstitch testbed`."""
    links = [f"{router},core,1\n" for router in EDGE_ROUTERS]
    demands = [f"{source},{target},300\n" for source in EDGE_ROUTERS for target in EDGE_ROUTERS]
    (directory / "links.csv").write_text("source,target,weight\n" + "".join(links))
    (directory / "demands.csv").write_text("source,target,flows\n" + "".join(demands))
    scenario_path = directory / "scenario.toml"
    scenario_path.write_text(SCENARIO)
    node = f"router:{RESTARTED_ROUTER}"
    append_table(scenario_path, "event", at=6.0, kind="kill", node=node, duration=0.3)
    with start_cluster(scenario_path, directory / "run", *options) as running_cluster:
        assert running_cluster.wait_for_summary()["violations"] == []
        yield running_cluster
