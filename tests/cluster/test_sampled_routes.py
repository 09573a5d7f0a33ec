"""The BGP fields in estimates from the edge sample."""

import random
from collections import Counter

import pytest
from cluster_support import wait_until
from mrt_dumps import encode_records
from route_model import RouteModel, draw_routes

EPOCH_COUNT = 3


def test_estimates_by_origin_add_up_those_of_its_addresses(cluster, tmp_path):
    def query_sample(**parameters):
        period = {"epoch": cluster.first_epoch, "epoch_count": EPOCH_COUNT}
        return cluster.get_json("/v1/flows", sampled="true", format="json", **period, **parameters)

    wait_until(lambda: query_sample()["summary"]["sample"]["gap_count"] == 0)
    rows = query_sample(group_by="epoch,ingress_router,src_addr")["rows"]
    generator = random.Random(1)
    addresses = sorted({row["src_addr"] for row in rows})
    models = {}
    for epoch in range(cluster.first_epoch, cluster.first_epoch + EPOCH_COUNT):
        routes = draw_routes(generator, generator.sample(addresses, 100))
        dump_time = epoch * cluster.description["epoch_us"] // 10**6
        (tmp_path / "rib").write_bytes(b"".join(encode_records(dump_time, routes.items())))
        cluster.run_client("routes", "import", tmp_path / "rib")
        models[epoch] = RouteModel.from_routes(routes)
    expected = Counter()
    for row in rows:
        origin, neighbor, *_ = models[row["epoch"]].find_values(row["src_addr"])
        if neighbor == 64496:
            expected[row["ingress_router"], origin] += row["bytes"]
    answer = query_sample(group_by="ingress_router,src_as", filter="src neighbor-as 64496")
    estimates = {(row["ingress_router"], row["src_as"]): row["bytes"] for row in answer["rows"]}
    assert len(expected) > 10
    assert estimates == pytest.approx(expected)
    assert answer["summary"]["route_tables"]["table_count"] == EPOCH_COUNT
