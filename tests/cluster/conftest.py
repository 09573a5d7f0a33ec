import pytest
from cluster_support import generate_scenario, start_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A running cluster of 8 routers that has recorded 3 epochs of 4,000 flows without loss.

    A module's tests share it, so one that stops nodes or changes the plan must use start_cluster.
    """
    directory = tmp_path_factory.mktemp("cluster")
    scenario_path = generate_scenario(directory)
    with start_cluster(scenario_path, directory / "run", "--demands") as running_cluster:
        assert running_cluster.wait_for_summary()["violations"] == []
        yield running_cluster
