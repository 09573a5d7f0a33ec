"""An empty address list must match no flow, also with --top on two shards.

--control sends the empty list as one line feed instead of zero bytes.
"""

from harness import IS_CONTROL, run_check, wait_until


def has_bug(cluster):
    cluster.create("--ideal", shard_count=2, router_count=4, epoch_count=2)
    cluster.record_scenario()
    epochs_directory = cluster.get_data_directory(0) / "epochs"
    wait_until(
        lambda: list(epochs_directory.glob("*/cache/hour.address.index"))
        or (epochs_directory / f"{cluster.first_epoch}/cache/address.index").exists(),
        "address index",
    )
    body = b"\n" if IS_CONTROL else b""
    period = {"from": "1h"}
    print("groups without top:", cluster.get_rows(0, body, group_by="src_addr", **period))
    rows = cluster.get_rows(0, body, group_by="src_addr", top=3, **period)
    print("groups with top=3: expected [], actual", rows)
    return rows != []


run_check(has_bug)
