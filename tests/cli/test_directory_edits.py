"""Commands that edit the administration directory."""

import fcntl
import socket
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from cluster_support import run_flowstitch


def create_directory(tmp_path, *router_names):
    rows = ["source,target,weight", *(f"a,{name},1" for name in router_names)]
    (tmp_path / "links.csv").write_text("\n".join(rows), encoding="utf-8")
    run_flowstitch("init", "--topology", tmp_path / "links.csv", "--output", tmp_path)


def test_concurrent_commands_lose_no_change(tmp_path):
    create_directory(tmp_path, *"bcd")

    def run_concurrently(commands):
        option = f"--config={tmp_path}/deployment.toml"
        with ThreadPoolExecutor(len(commands)) as executor:
            list(executor.map(lambda command: run_flowstitch(*command, option), commands))
        return tomllib.loads((tmp_path / "access.toml").read_text())

    token_names = [f"analyst-{index}" for index in range(12)]
    access = run_concurrently([("token", "create", name) for name in token_names])
    assert {token["name"] for token in access["token"]} == set(token_names)

    node_names = [f"router-{name}" for name in "abcd"]
    commands = [("token", "revoke", name) for name in token_names]
    access = run_concurrently(commands + [("revoke", name) for name in node_names])
    assert "token" not in access
    assert {key["node"] for key in access["revoked_key"]} >= set(node_names)


def test_longest_non_ascii_router_names_get_distinct_directories(tmp_path):
    create_directory(tmp_path, "\u0416" * 100, "\u0416" * 99 + "\u0417")
    assert len(list(tmp_path.glob("nodes/router-*/node.key"))) == 3


def test_publish_holds_no_lock_while_it_waits_for_a_collector(tmp_path):
    create_directory(tmp_path, "b")
    path = tmp_path / "deployment.toml"
    with ExitStack() as cleanup:
        executor = cleanup.enter_context(ThreadPoolExecutor(1))
        for collector in tomllib.loads(path.read_text())["collector"]:
            listener = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
            address = f"127.0.0.1:{listener.getsockname()[1]}"
            path.write_text(path.read_text().replace(collector["api_address"], address))
        result = executor.submit(run_flowstitch, "publish", f"--config={path}", expected_status=1)
        listener.settimeout(60)
        with listener.accept()[0], (tmp_path / "ca.crt").open() as lock:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    assert "publishing needs two running collectors" in result.result().stderr


def test_refused_publish_stores_no_table(tmp_path):
    create_directory(tmp_path, "b")
    (tmp_path / "planned.csv").write_text("interface,neighbor\nto-*,external\n")
    options = [f"--interfaces={tmp_path}/planned.csv", f"--ospf-routers={tmp_path}/absent.csv"]
    options.append(f"--config={tmp_path}/deployment.toml")
    assert "absent.csv" in run_flowstitch("publish", *options, expected_status=2).stderr
    assert not (tmp_path / "authority/interfaces.csv").exists()
