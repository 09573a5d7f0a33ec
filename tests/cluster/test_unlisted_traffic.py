"""Much traffic takes routes that the feed does not know."""

import json
import re

from cluster_support import generate_scenario, parse_json_lines, start_cluster

KEY_FIELDS = ("epoch", "src_addr", "dst_addr", "src_port", "dst_port", "protocol")


def test_report_names_the_contexts_and_queries_keep_the_true_ingress(tmp_path):
    scenario_path = generate_scenario(tmp_path, "--epochs=1", routers=16)
    settings = re.sub(r"detour_share = .*\n", "", scenario_path.read_text())
    scenario_path.write_text(settings.replace("[traffic]", "[traffic]\ndetour_share = 0.5"))
    with start_cluster(scenario_path, tmp_path / "run") as cluster:
        assert cluster.wait_for_summary()["violations"] == []
        epoch = ["--epoch", cluster.first_epoch]
        report = json.loads(cluster.run_client("coverage", *epoch, "--format=json"))
        rows = parse_json_lines(cluster.run_client("query", *epoch, "--format=jsonl"))
        paths = {
            tuple(map(row.get, KEY_FIELDS)): row["paths"][0] for row in cluster.read_dump("truth")
        }

    assert not report["is_history_complete"]
    busiest = report["unlisted_traffic"]["contexts"][0]
    hops = [busiest[key] or "outside" for key in ("previous", "router", "next")]
    assert ">".join(hops) in report["incomplete_history_reason"]
    assert any(row["previous"] for row in rows)
    for row in rows:
        assert paths[tuple(map(row.get, KEY_FIELDS))][0] in row["ingress_routers"]
