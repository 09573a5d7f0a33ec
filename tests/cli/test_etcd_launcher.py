"""The launcher of flowstitch-etcd@.service, with a real etcd member."""

import http.client
import os
import shutil
import socket
import ssl
import subprocess
import tomllib
from contextlib import ExitStack

import pytest
from cluster_support import REPOSITORY, run_flowstitch, wait_until

TIMEOUT_SECONDS = 60


def initialize_deployment(directory):
    """Returns the client address of its only etcd member."""
    (directory / "links.csv").write_text("source,target,weight\na,b,1\n")
    options = ["--topology", directory / "links.csv", "--controllers=127.0.0.1"]
    run_flowstitch("init", "--output", directory, *options)
    member = tomllib.loads((directory / "deployment.toml").read_text())["etcd"][0]
    path = directory / "nodes/etcd-0/etcd.yaml"
    text = path.read_text()
    with socket.socket() as client, socket.socket() as peer:
        for key, reservation in [("peer_address", peer), ("client_address", client)]:
            reservation.bind(("127.0.0.1", 0))
            address = f"127.0.0.1:{reservation.getsockname()[1]}"
            text = text.replace(member[key], address)
    path.write_text(text)
    return address


@pytest.mark.parametrize(
    ("version", "renamed_setting", "message"),
    [
        ("3.4.9", "none", "needs 3.4.23 or later"),
        ("3.6.0", "SnapshotCatchUpEntries", "would ignore SnapshotCatchUpEntries"),
        ("3.10.0", "CRLFile", "would ignore CRLFile"),
    ],
)
def test_refuses_an_etcd_that_is_old_or_lacks_a_setting(
    tmp_path, version, renamed_setting, message
):
    initialize_deployment(tmp_path)
    wrapper = tmp_path / "bin/etcd"
    wrapper.parent.mkdir()
    wrapper.write_text(
        f'#!/bin/sh\n[ "$1" = --version ] && exec echo "etcd Version: {version}"\n'
        f'sed s/{renamed_setting}/Unknown/ "$2" | {shutil.which("etcd")} --config-file /dev/stdin\n'
    )
    wrapper.chmod(0o755)
    result = subprocess.run(
        [REPOSITORY / "packaging/flowstitch-etcd", "0", tmp_path / "nodes/etcd-0"],
        cwd=tmp_path,
        env={**os.environ, "PATH": f"{wrapper.parent}:{os.environ['PATH']}"},
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    assert result.returncode == 2
    assert message in result.stderr


def test_revocation_closes_the_open_connections_of_its_key(tmp_path):
    address = initialize_deployment(tmp_path)
    context = ssl.create_default_context(cafile=tmp_path / "etcd-ca.crt")
    context.load_cert_chain(tmp_path / "operator/etcd.crt", tmp_path / "operator/etcd.key")
    connection = http.client.HTTPSConnection(address, context=context, timeout=TIMEOUT_SECONDS)

    def can_write():
        try:
            connection.request("POST", "/v3/kv/put", '{"key": "YQ==", "value": "YQ=="}')
            return b"revision" in connection.getresponse().read()
        except (OSError, http.client.HTTPException):
            connection.close()
            return False

    command = [REPOSITORY / "packaging/flowstitch-etcd", "0", tmp_path / "nodes/etcd-0"]
    with ExitStack() as cleanup:
        cleanup.callback(shutil.rmtree, tmp_path / "data", ignore_errors=True)
        process = cleanup.enter_context(subprocess.Popen(command, cwd=tmp_path))
        cleanup.callback(process.kill)
        wait_until(can_write, TIMEOUT_SECONDS)
        run_flowstitch("revoke", "operator", "--config", tmp_path / "deployment.toml")
        wait_until(lambda: not can_write(), TIMEOUT_SECONDS)
        process.wait(TIMEOUT_SECONDS)
