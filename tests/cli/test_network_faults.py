"""Clients and collectors with slow name servers, names with several addresses and paused peers.

Each scenario runs in a process with its own network and mount namespaces.
"""

import os
import socket
import ssl
import struct
import subprocess
import sys
import threading
import tomllib
from contextlib import ExitStack
from pathlib import Path

import pytest
from cluster_support import PROGRAM, run_flowstitch, wait_until
from live_cluster import requires_namespaces

NAMES = ["c0.test", "c1.test", "c2.test"]
NETWORK_ADDRESS = "192.0.2.1"
NAME_SERVER_ADDRESS = "127.0.0.2"
TIMEOUT_SECONDS = 60


class NamedCollectors:
    def __init__(self, directory, cleanup):
        self.directory = directory
        self.cleanup = cleanup
        self.config_path = directory / "deployment.toml"
        (directory / "links.csv").write_text("source,target,weight\na,b,1\n")
        options = ["--topology", directory / "links.csv", "--collectors", ",".join(NAMES)]
        run_flowstitch("init", "--output", directory, *options)
        address = tomllib.loads(self.config_path.read_text())["collector"][0]["api_address"]
        self.first_api_port = int(address.rpartition(":")[2])
        for name in ("hosts", "resolv.conf"):
            (directory / name).touch()
            subprocess.run(["mount", "--bind", directory / name, f"/etc/{name}"], check=True)
        run_ip_commands("link set lo up", f"address add {NETWORK_ADDRESS}/32 dev lo")
        self.map_names(NETWORK_ADDRESS)

    def map_names(self, *addresses):
        lines = [f"{address} {' '.join(NAMES)}\n" for address in addresses]
        (self.directory / "hosts").write_text("".join(lines))

    def start_process(self, *arguments, **options):
        command = [PROGRAM, *map(str, arguments), f"--config={self.config_path}"]
        process = self.cleanup.enter_context(subprocess.Popen(command, **options))
        self.cleanup.callback(process.kill)
        return process

    def run_request(self):
        return self.start_process("billing", "customers").wait(TIMEOUT_SECONDS) == 0

    def start_collectors(self):
        for index in range(len(NAMES)):
            data_option = f"--data-directory={self.directory}/data-{index}"
            self.start_process("collector", f"--index={index}", data_option)
        wait_until(self.run_request, TIMEOUT_SECONDS)


def run_ip_commands(*commands):
    for command in commands:
        subprocess.run(["ip", *command.split()], check=True)


def check_name_on_loopback(collectors):
    collectors.map_names("127.0.1.1")
    collectors.start_collectors()
    for port in (collectors.first_api_port - 1, collectors.first_api_port):
        socket.create_connection((NETWORK_ADDRESS, port), TIMEOUT_SECONDS).close()


def check_metrics_stay_on_loopback(collectors):
    collectors.map_names("127.0.1.1")
    options = [
        f"--data-directory={collectors.directory}/data",
        f"--metrics-address={NAMES[0]}:9400",
    ]
    collectors.start_process("collector", "--index=0", *options)

    def is_listening(address):
        with socket.socket() as client:
            return client.connect_ex((address, 9400)) == 0

    wait_until(lambda: is_listening("127.0.1.1"), TIMEOUT_SECONDS)
    assert not is_listening(NETWORK_ADDRESS)


def check_server_with_two_addresses(collectors):
    run_ip_commands("address add 192.0.2.2/32 dev lo")
    addresses = [NETWORK_ADDRESS, "192.0.2.2"]
    collectors.map_names(*addresses, "2001:db8::1")  # The host lacks the last one.
    collectors.start_collectors()
    for address in addresses:
        for port in (collectors.first_api_port - 1, collectors.first_api_port):
            socket.create_connection((address, port), TIMEOUT_SECONDS).close()


def check_first_address_that_discards_packets(collectors):
    collectors.start_collectors()
    run_ip_commands(
        "link add near type veth peer name far",
        "link set near up",
        "link set far up",
        "address add 192.0.2.2/32 dev near",
        "address add 2001:db8::2/64 dev near nodad",
        "neighbor add 2001:db8::1 lladdr 02:00:00:00:00:01 dev near",
    )
    collectors.map_names("2001:db8::1", NETWORK_ADDRESS)
    wait_until(collectors.run_request, TIMEOUT_SECONDS)


def serve_names_except_the_first(server):
    while True:
        query, client = server.recvfrom(512)
        if query[13:15] == b"c0":
            continue
        question = query[12 : query.index(0, 12) + 5]
        is_ipv4 = question[-4:-2] == b"\0\1"
        record = struct.pack("!HHHIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton(NETWORK_ADDRESS)
        header = query[:2] + struct.pack("!5H", 0x8180, 1, is_ipv4, 0, 0)
        server.sendto(header + question + record * is_ipv4, client)


def check_unanswered_lookup(collectors):
    collectors.start_collectors()
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((NAME_SERVER_ADDRESS, 53))
    threading.Thread(target=serve_names_except_the_first, args=[server], daemon=True).start()
    # The lookup of the first name then outlasts TIMEOUT_SECONDS.
    settings = f"nameserver {NAME_SERVER_ADDRESS}\noptions timeout:30 attempts:5\n"
    (collectors.directory / "resolv.conf").write_text(settings)
    collectors.map_names()
    wait_until(collectors.run_request, TIMEOUT_SECONDS)


def check_pause_during_a_response(collectors):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    directory = collectors.directory / "nodes/collector-0"
    context.load_cert_chain(directory / "node.crt", directory / "node.key")
    listener = socket.create_server((NETWORK_ADDRESS, collectors.first_api_port))
    listener.settimeout(TIMEOUT_SECONDS)
    url_option = f"--url={NAMES[0]}:{collectors.first_api_port}"
    client = collectors.start_process("query", url_option, stderr=subprocess.PIPE, text=True)
    with context.wrap_socket(listener.accept()[0], server_side=True) as stream:
        stream.recv(65536)
        stream.sendall(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n3\r\n{}\n\r\n")
        assert client.wait(TIMEOUT_SECONDS) == 1
    assert "after a failed probe" in client.stderr.read()


def check_stream_over_http_1_0(collectors):
    collectors.start_collectors()
    token = (collectors.directory / "operator/api.token").read_text().strip()
    context = ssl.create_default_context(cafile=collectors.directory / "ca.crt")

    def fetch_successful_response():
        connection = socket.create_connection((NAMES[0], collectors.first_api_port))
        with context.wrap_socket(connection, server_hostname=NAMES[0]) as stream:
            request = f"GET /v1/flows?format=csv HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n"
            stream.sendall(request.encode())
            response = stream.makefile("rb").read()
        return response.split()[1] == b"200" and response

    header, body = wait_until(fetch_successful_response, TIMEOUT_SECONDS).split(b"\r\n\r\n", 1)
    assert b"chunked" not in header and f"Content-Length: {len(body)}".encode() in header
    assert b"src_addr" in body


SCENARIOS = [
    check_name_on_loopback,
    check_metrics_stay_on_loopback,
    check_server_with_two_addresses,
    check_first_address_that_discards_packets,
    check_unanswered_lookup,
    check_pause_during_a_response,
    check_stream_over_http_1_0,
]


@requires_namespaces
@pytest.mark.parametrize("scenario", [function.__name__ for function in SCENARIOS])
def test_network_fault(tmp_path, scenario):
    command = ["unshare", "--net", "--mount", sys.executable, __file__, scenario, tmp_path]
    subprocess.run(command, check=True, env={**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)})


if __name__ == "__main__":
    with ExitStack() as stack:
        globals()[sys.argv[1]](NamedCollectors(Path(sys.argv[2]), stack))
