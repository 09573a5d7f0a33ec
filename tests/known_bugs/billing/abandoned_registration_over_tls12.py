#!/usr/bin/python3
"""A registration without expected_version applies after its client has given up behind a partition.

Collector 0 is paused while it receives the request. The client's socket then drops all packets, and
another collector confirms a later registration. --control uses TLS 1.3 instead of 1.2.
"""

import ctypes
import http.client
import json
import os
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
from contextlib import ExitStack, suppress
from pathlib import Path

PROGRAM = os.environ.get("FLOWSTITCH", "build/flowstitch")
SO_ATTACH_FILTER = 26
BPF_RETURN = 6
OBSERVATION_SECONDS = 15  # Longer than the collector waits for an acknowledgement.


def drop_incoming_packets(connection):
    instruction = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(instruction))
    connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)


def format_table(customer):
    return f"customer,prefix,from\n{customer},198.51.100.0/24,2098-01-01\n"


def shows_bug(directory, stack):
    (directory / "links.csv").write_text("source,target,weight\na,b,1\n")
    config_path = directory / "deployment/deployment.toml"
    command = [PROGRAM, "init", "--topology", directory / "links.csv"]
    subprocess.run([*command, "--output", config_path.parent], check=True, capture_output=True)
    collectors = []
    for index in range(3):
        options = [f"--index={index}", f"--data-directory={directory}/collector-{index}"]
        command = [PROGRAM, "collector", "--config", config_path, *options]
        collectors.append(stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)))
        stack.callback(collectors[-1].kill)

    context = ssl.create_default_context(cafile=config_path.parent / "ca.crt")
    if "--control" not in sys.argv:
        context.maximum_version = ssl.TLSVersion.TLSv1_2
    token = (config_path.parent / "operator/api.token").read_text().strip()
    headers = {"Authorization": f"Bearer {token}"}

    def connect(index):
        address = tomllib.loads(config_path.read_text())["collector"][index]["api_address"]
        connection = http.client.HTTPSConnection(address, context=context, timeout=60)
        stack.callback(connection.close)
        connection.connect()
        return connection

    def fetch_customers(index, table=None):
        for _ in range(120):
            with suppress(OSError):
                connection = connect(index)
                connection.request("POST" if table else "GET", "/v1/customers", table, headers)
                response = connection.getresponse()
                if response.status == 200:
                    return json.loads(response.read())
            time.sleep(0.5)
        raise TimeoutError(f"collector {index} did not answer with status 200")

    for index in range(3):
        fetch_customers(index)
    abandoned = connect(0)
    abandoned.request("GET", "/v1/customers", headers=headers)  # Starts the keep-alive timeout.
    abandoned.getresponse().read()
    collectors[0].send_signal(signal.SIGSTOP)
    abandoned.request("POST", "/v1/customers", format_table("abandoned"), headers)
    drop_incoming_packets(abandoned.sock)
    fetch_customers(1, format_table("confirmed"))
    collectors[0].send_signal(signal.SIGCONT)
    time.sleep(OBSERVATION_SECONDS)
    customers = [row["customer"] for row in fetch_customers(1)]
    print(f"expected ['confirmed'], actual {customers}")
    return customers != ["confirmed"]


with tempfile.TemporaryDirectory() as path, ExitStack() as exit_stack:
    sys.exit(shows_bug(Path(path), exit_stack))
