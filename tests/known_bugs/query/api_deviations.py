#!/usr/bin/python3
"""Q1, Q9, Q10, Q18: four small wrong answers. --control uses the nearest variant of each
request."""

import json
import socket
import ssl

from capture_scenario import record_flows
from harness import IS_CONTROL, run_check, run_program


def has_bug(cluster):
    def query_values(option, content, field):
        path = cluster.directory / "input.txt"
        path.write_text(content)
        output = run_program(
            "query",
            option,
            path,
            "--group-by",
            field,
            "--format=jsonl",
            "--config",
            cluster.config_path,
        ).stdout
        return [json.loads(line)[field] for line in output.splitlines()]

    def uses_valid_framing(version):
        host, port = cluster.get_api_address(0).split(":")
        context = ssl.create_default_context(cafile=cluster.deployment_directory / "ca.crt")
        token = (cluster.deployment_directory / "operator/api.token").read_text().strip()
        with context.wrap_socket(
            socket.create_connection((host, port), 30), server_hostname=host
        ) as stream:
            stream.sendall(
                f"GET /v1/flows HTTP/{version}\r\nHost: {host}\r\nConnection: close\r\n"
                f"Authorization: Bearer {token}\r\n\r\n".encode()
            )
            return version == "1.1" or b"chunked" not in stream.recv(65536)

    record_flows(cluster, ["198.51.100.40"])
    block = "198.51.100.0|256" if IS_CONTROL else "198.51.100.32|32"
    delegations = f"ripencc|NL|ipv4|192.0.2.0|256\nripencc|NL|ipv4|{block}\n"
    large_range = "198.51.100.0" if IS_CONTROL else "198.51.100.35"
    as_table = (
        f"start,end,asn\n198.51.100.30,198.51.100.50,64500\n{large_range},198.51.255.255,64501\n"
    )
    epoch = cluster.first_epoch + (0 if IS_CONTROL else 1000)
    results = {  # Expected and actual values.
        "address_count": (
            ["198.51.100.40"],
            query_values("--prefix-file", delegations, "src_addr"),
        ),
        "overlapping_ranges": ([64500], query_values("--as-table", as_table, "src_as")),
        "future_epoch": (
            200 if IS_CONTROL else 400,
            cluster.send_request(0, "/v1/flows", epoch=epoch)[0],
        ),
        "http_1_0": (True, uses_valid_framing("1.1" if IS_CONTROL else "1.0")),
    }
    for name, (expected, actual) in results.items():
        print(f"{name}: expected {expected}, actual {actual}")
    return any(expected != actual for expected, actual in results.values())


run_check(has_bug)
