import http.client
import ssl
import tomllib
from pathlib import Path

import pytest


def read_etcd_status(directory, certificate_stem):
    deployment = tomllib.loads((directory / "deployment.toml").read_text())
    context = ssl.create_default_context(cafile=directory / "etcd-ca.crt")
    if certificate_stem:
        context.load_cert_chain(f"{certificate_stem}.crt", f"{certificate_stem}.key")
    address = deployment["etcd"][0]["client_address"]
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
