"""The status and coverage commands and the API, after a router's restart."""

import http.client
import json
from urllib.parse import urlsplit

import pytest
from cluster_support import wait_until
from restarted_router import EDGE_ROUTERS, RESTARTED_ROUTER, run_restart_scenario


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_restart_scenario(tmp_path_factory.mktemp("views")) as running_cluster:
        yield running_cluster


def test_coverage_lists_every_path_and_explains_the_loss(cluster):
    report = json.loads(
        cluster.run_client("coverage", "--epoch", cluster.first_epoch, "--format", "json")
    )
    assert [path["coverage"] for path in report["paths"]] == [1] * len(EDGE_ROUTERS) ** 2
    assert report["gaps"] == []
    table = cluster.run_client("coverage", "--epoch", cluster.first_epoch + 1)
    assert f"100% not_recording at {RESTARTED_ROUTER}" in table
    assert str(cluster.first_epoch) in cluster.run_client("coverage", "--from", "10m")
    cluster.run_client("coverage", "--ingress", "unknown", expected_status=2)


def test_replicas_publish_equal_reports(cluster):
    parameters = {"epoch": cluster.first_epoch + 1, "paths": "true"}
    assert len({cluster.get_text("/v1/report", index, **parameters) for index in range(3)}) == 1


def test_status_ranks_the_restarted_router_first(cluster):
    arguments = ("status", "--epoch", cluster.first_epoch + 1)
    status = json.loads(cluster.run_client(*arguments, "--format", "json"))
    assert status["coverage"]["gaps"][0]["router"] == RESTARTED_ROUTER
    assert [replica["state"] for replica in status["replicas"]] == ["healthy"] * 3
    table = cluster.run_client(*arguments)
    assert f"{RESTARTED_ROUTER}  not_recording" in table
    assert f"controller-{status['controller']['leader_index']} leads" in table


def test_timeline_has_every_node_in_every_phase(cluster):
    def get_node_counts():
        (timeline,) = cluster.get_json("/v1/timeline", 1, epoch=cluster.first_epoch)["epochs"]
        phases = [timeline[name] for name in ("encoded", "saved", "merged", "reported")]
        assert 0 < phases[0]["p50_seconds"] < phases[1]["p50_seconds"] <= phases[1]["max_seconds"]
        return [phase and phase["node_count"] for phase in phases]

    router_count = len(cluster.get_json("/v1/status")["controller"]["routers"])
    wait_until(lambda: get_node_counts() == [router_count, router_count, 3, 3], 30)
    table = cluster.run_client("status")
    assert "SLOWEST NODE" in table and "SLOWEST ROUTER" in table


def send_request(cluster, method, target, token, **headers):
    address = urlsplit(cluster.api_urls[0]).netloc
    connection = http.client.HTTPSConnection(address, context=cluster.tls_context)
    connection.request(
        method.upper(), target, headers={"Authorization": f"Bearer {token}", **headers}
    )
    status = connection.getresponse().status
    connection.close()
    return status


def test_openapi_describes_exactly_the_served_methods_and_their_security(cluster):
    public_paths = set()
    for path, operations in cluster.get_json("/v1/openapi.json")["paths"].items():
        for method in ("get", "post", "put", "delete"):
            status = send_request(cluster, method, f"{path}?undeclared=1", cluster.token)
            if method not in operations:
                assert status == 404, (method, path)
            else:  # Public routes ignore parameters.
                assert status == (200 if "security" in operations[method] else 400), (method, path)
        for method, operation in operations.items():
            assert operation["summary"] and operation["responses"]["200"]["description"], path
            if send_request(cluster, method, path, "wrong") != 401:
                assert operation["security"] == []
                public_paths.add(path)
    assert public_paths == {"/healthz", "/v1/openapi.json"}


def test_a_long_range_header_is_ignored(cluster):
    ranges = "bytes=" + ",".join(["0-"] * 2700)
    assert send_request(cluster, "get", "/v1/openapi.json", "", Range=ranges) == 200
