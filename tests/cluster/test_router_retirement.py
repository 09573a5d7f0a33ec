"""Follows the procedures of docs/deployment.md for retiring and renaming a router."""

from live_cluster import list_paths, requires_namespaces, start_live_cluster


@requires_namespaces
def test_retired_router_leaves_no_gap_and_renamed_router_keeps_its_history(tmp_path):
    with start_live_cluster(tmp_path, ["a", "b", "c"]) as cluster:
        cluster.wait_for_full_coverage(["a", "c"])
        earlier_epoch = cluster.wait_for_report(lambda report: report["min_coverage"] == 1)["epoch"]
        for neighbor in "ab":
            cluster.network.run_ip(neighbor, "link set to-c down")
        cluster.run_client("drain", "c")
        cluster.processes["router-c"].terminate()
        topology_option = cluster.write_input("topology", ["source,target,weight", "z,b,1"])
        cluster.run_init("--update", topology_option, "--rename", "a", "z")
        for name in ["collector-0", "collector-1", "collector-2", "controller-0"]:
            with cluster.stop_node(name):
                pass
            cluster.wait_for_report(bool)

        restart_epoch = cluster.get_current_epoch()
        report = cluster.wait_for_report(
            lambda report: report["epoch"] > restart_epoch
            and report["is_final"]
            and report["min_coverage"] == 1
        )
        assert [gap for gap in report["gaps"] if gap["router"] or gap["path_count"]] == []
        assert sorted(list_paths(report)) == [["b"], ["b", "z"], ["z"], ["z", "b"]]
        earlier_report = cluster.wait_for_report(bool, f"--epoch={earlier_epoch}")
        assert earlier_report["min_coverage"] == 1 and ["z", "c"] in list_paths(earlier_report)
