"""A controller starts on a host whose router has installed a revision that renames a router."""

import subprocess

import pytest
from cluster_support import PROGRAM, run_flowstitch
from live_cluster import requires_namespaces


@requires_namespaces
@pytest.mark.parametrize("node_revision", [1, 2])
def test_only_the_demands_of_an_earlier_revision_may_name_unknown_routers(tmp_path, node_revision):
    (tmp_path / "links.csv").write_text("source,target,weight\na,z,1\n")
    run_flowstitch("init", "--topology", tmp_path / "links.csv", "--output", tmp_path)
    (tmp_path / "demands.csv").write_text("source,target,flows\na,b,1\n")
    for directory, revision in [(tmp_path, 2), (tmp_path / "nodes/controller-0", node_revision)]:
        (directory / "revision.toml").write_text(f"format_version = 1\nrevision = {revision}\n")
    command = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    command += [
        "timeout",
        "60",
        PROGRAM,
        "controller",
        "--index=0",
        f"--config={tmp_path}/deployment.toml",
    ]
    command += [f"--data-directory={tmp_path}/data"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert 'router "b"' in process.stderr.readline()
            if node_revision == 2:
                assert process.wait(timeout=60) == 2
            else:
                assert any(
                    "collector" in line for line in process.stderr
                ), "the controller has exited"
        finally:
            process.terminate()
