"""SIGTERM loses no open epoch, whether the router is drained or its spool cannot be written."""

import pytest
from live_cluster import requires_namespaces, start_live_cluster
from live_network import poll_until

# No epoch is likely to end while the spool is being replaced.
LONG_EPOCH_SECONDS = 60


def stop_router(cluster, name):
    process = cluster.processes[f"router-{name}"]
    process.terminate()
    return process.wait(timeout=60)


@requires_namespaces
def test_drained_router_uploads_its_open_epoch_before_it_exits(tmp_path):
    with start_live_cluster(tmp_path, ["a", "b", "c"]) as cluster:
        cluster.wait_for_recording(["a", "b", "c"])
        cluster.run_client("drain", "b")
        assert stop_router(cluster, "b") == 0
        # Only a saved manifest, which follows its batches, gives this gap.
        cluster.wait_for_report(
            lambda report: ("b", "not_recording")
            in [(gap["router"], gap["reason"]) for gap in report["gaps"]],
            f"--epoch={read_stop_epoch(tmp_path, 'b')}",
        )


def read_stop_epoch(directory, name):
    return int((directory / f"router-{name}/data/stop-record").read_text().split()[1])


def break_spool(directory):
    spool_path = directory / "router-a/data/spool"
    if spool_path.exists():
        spool_path.rename(directory / "former-spool")
    spool_path.write_text("")
    return spool_path


@requires_namespaces
def test_unwritable_spool_keeps_the_open_epoch_for_the_next_process(tmp_path):
    with start_live_cluster(tmp_path, ["a", "b", "c"], LONG_EPOCH_SECONDS) as cluster:
        cluster.wait_for_recording(["a"])
        spool_path = break_spool(tmp_path)
        for index in (0, 1):
            cluster.processes[f"collector-{index}"].kill()
        assert stop_router(cluster, "a") != 0
        spool_path.unlink()
        expected_text = f"records of epoch {read_stop_epoch(tmp_path, 'a')}"
        cluster.start_router("a")
        poll_until(lambda: expected_text in (tmp_path / "router-a/log").read_text())


@requires_namespaces
def test_router_with_unwritable_data_uploads_before_it_exits_and_restarts(tmp_path):
    with start_live_cluster(tmp_path, ["a", "b", "c"], LONG_EPOCH_SECONDS) as cluster:
        cluster.wait_for_recording(["a"])
        (tmp_path / "router-a/data/stop-record").mkdir()
        spool_path = break_spool(tmp_path)
        assert stop_router(cluster, "a") == 0
        spool_path.unlink()
        cluster.start_router("a")
        poll_until(lambda: (tmp_path / "router-a/log").read_text().count("recording under") == 2)


@pytest.fixture(scope="module")
def directory_after_stop_without_collectors(tmp_path_factory):
    """Router b was drained, and router a could not write its spool."""
    directory = tmp_path_factory.mktemp("stop")
    with start_live_cluster(directory, ["a", "b", "c"], LONG_EPOCH_SECONDS) as cluster:
        cluster.wait_for_recording(["a", "b", "c"])
        cluster.run_client("drain", "b")
        break_spool(directory)
        for index in (0, 1):
            cluster.processes[f"collector-{index}"].kill()
        cluster.processes["router-a"].terminate()
        stop_router(cluster, "b")
        stop_router(cluster, "a")
    return directory


@requires_namespaces
@pytest.mark.xfail(reason="no collector can take the last epoch", raises=AssertionError)
def test_drained_router_leaves_no_epoch_on_its_host(directory_after_stop_without_collectors):
    log_text = (directory_after_stop_without_collectors / "router-b/log").read_text()
    assert "not saved yet" not in log_text


@requires_namespaces
@pytest.mark.xfail(reason="no disk or collector can take the last epoch", raises=AssertionError)
def test_stopped_router_leaves_no_epoch_in_memory(directory_after_stop_without_collectors):
    log_text = (directory_after_stop_without_collectors / "router-a/log").read_text()
    assert "before the next reboot" not in log_text
