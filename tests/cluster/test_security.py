import http.client
import shutil
import socket
import ssl
import tomllib
from pathlib import Path

import pytest
from cluster_support import generate_scenario, run_flowstitch, start_cluster, wait_until


def read_etcd_status(directory, certificate_stem, address_key="client_address"):
    deployment = tomllib.loads((directory / "deployment.toml").read_text())
    context = ssl.create_default_context(cafile=directory / "etcd-ca.crt")
    if certificate_stem:
        context.load_cert_chain(f"{certificate_stem}.crt", f"{certificate_stem}.key")
    address = deployment["etcd"][0][address_key]
    connection = http.client.HTTPSConnection(address, context=context, timeout=30)
    connection.request("POST", "/v3/kv/range", '{"key": "YQ=="}')
    return connection.getresponse().status


def test_etcd_accepts_only_certificates_of_its_own_authority(cluster):
    directory = Path(cluster.config_path).parent
    assert read_etcd_status(directory, directory / "operator/etcd") == 200
    for certificate_stem in [None, directory / "nodes/collector-0/node"]:
        with pytest.raises(OSError):
            read_etcd_status(directory, certificate_stem)


def test_hash_key_is_in_no_log_stored_file_or_answer(cluster):
    directory = Path(cluster.config_path).parent
    key = (directory / "authority/hash.keys").read_text().split()[1]
    paths = [path for path in cluster.output_directory.rglob("*") if path.is_file()]
    contents = [path.read_bytes() for path in paths if path.suffix in (".log", ".toml", ".json")]
    contents += [path.read_bytes() for path in paths if path.match("epochs/*/*.objects")]
    contents += [cluster.get_text(f"/v1/{name}").encode() for name in ("status", "versions")]
    assert not any(key.encode() in content or bytes.fromhex(key) in content for content in contents)
    secrets = [path for path in paths if path.suffix in (".key", ".keys", ".token")]
    assert {path.stat().st_mode & 0o777 for path in secrets} == {0o600}


def test_etcd_accepts_a_multihomed_peer_and_logs_no_warning_per_request(cluster):
    directory = Path(cluster.config_path).parent
    address = tomllib.loads(Path(cluster.config_path).read_text())["etcd"][0]["peer_address"]

    def read_peer_status(certificate_stem):
        context = ssl.create_default_context(cafile=directory / "etcd-ca.crt")
        context.load_cert_chain(f"{certificate_stem}.crt", f"{certificate_stem}.key")
        connection = http.client.HTTPSConnection(
            address, context=context, timeout=30, source_address=("127.0.0.2", 0)
        )
        connection.request("GET", "/version")
        return connection.getresponse().status

    assert read_peer_status(directory / "nodes/etcd-1/etcd") == 200
    with pytest.raises(OSError):
        read_peer_status(directory / "nodes/collector-0/node")
    logs = [path.read_text() for path in cluster.output_directory.glob("logs/etcd-*.log")]
    assert len(logs) == 3 and not any("ignoring common name" in log for log in logs)


def test_named_token_is_read_only_and_revocable_without_a_restart(cluster):
    def read_status(token, method, path):
        address = cluster.api_urls[0].removeprefix("https://")
        connection = http.client.HTTPSConnection(address, context=cluster.tls_context, timeout=30)
        body = "10.0.0.0/8\n" if method == "POST" else None
        connection.request(method, path, body, {"Authorization": f"Bearer {token}"})
        return connection.getresponse().status

    reader = cluster.run_client("token", "create", "analyst").strip()
    administrator = cluster.run_client("token", "create", "sales", "--admin").strip()
    cluster.run_client("token", "create", "analyst", expected_status=2)
    listing = cluster.run_client("token", "list").split()
    assert listing[2:] == ["analyst", "read-only", "sales", "admin"]
    assert reader not in Path(cluster.config_path).with_name("access.toml").read_text()

    wait_until(lambda: read_status(administrator, "GET", "/v1/status") == 200, 10)
    assert read_status(reader, "POST", "/v1/flows?limit=1") == 200
    assert read_status(reader, "POST", "/v1/customers") == 403
    assert read_status(administrator, "POST", "/v1/customers") == 400  # The body is no table.

    cluster.run_client("token", "revoke", "analyst")
    wait_until(lambda: read_status(reader, "GET", "/v1/status") == 401, 10)
    assert read_status(administrator, "GET", "/v1/status") == 200
    assert read_status("", "GET", "/?utm_source=chat") == 200


def test_revoked_router_and_controller_lose_access_and_their_new_keys_are_accepted(tmp_path):
    scenario = generate_scenario(tmp_path, "--epochs=1", "--epoch-seconds=1", routers=2, flows=100)
    with start_cluster(scenario, tmp_path / "run") as cluster:
        assert cluster.wait_for_summary()["violations"] == []
        deployment = tomllib.loads(Path(cluster.config_path).read_text())
        name = deployment["router"][0]["name"]
        directory = Path(cluster.config_path).parent
        node_directory = directory / "nodes" / f"router-{name}"
        shutil.copytree(node_directory, tmp_path / "leaked")

        def is_accepted(key_directory):
            context = ssl.create_default_context(cafile=directory / "ca.crt")
            context.load_cert_chain(key_directory / "node.crt", key_directory / "node.key")
            host, port = deployment["collector"][0]["address"].split(":")
            connection = socket.create_connection((host, port), timeout=2)
            with context.wrap_socket(connection, server_hostname=host) as stream:
                try:
                    return stream.recv(1) != b""
                except TimeoutError:
                    return True

        def list_silent_routers():
            gaps = cluster.wait_for_answer("/v1/report")["gaps"]
            return [gap["router"] for gap in gaps if gap["reason"] in ("no_manifest", "fenced")]

        cluster.run_client("revoke", "etcd-3", expected_status=2)
        cluster.run_client("revoke", node_directory.name)
        wait_until(lambda: list_silent_routers() == [name], 30)
        assert not is_accepted(tmp_path / "leaked")
        assert is_accepted(node_directory)

        controller_directory = directory / "nodes/controller-0"
        shutil.copytree(controller_directory, tmp_path / "original")
        run_flowstitch("init", "--renew-certificates", "--output", directory)
        shutil.copytree(controller_directory, tmp_path / "renewed")
        assert read_etcd_status(directory, tmp_path / "original/etcd") == 200
        cluster.run_client("revoke", "controller-0")
        assert read_etcd_status(directory, controller_directory / "etcd") == 200
        for copy_name in ["original", "renewed"]:
            for address_key in ["client_address", "peer_address"]:
                with pytest.raises(OSError):
                    read_etcd_status(directory, tmp_path / copy_name / "etcd", address_key)
