#!/usr/bin/python3
"""`export --follow` to UDP discards every epoch for as long as the receiver's host is down.

The receiver is in a network namespace behind a veth pair (needs root). For 20 s its host has no
address, as during a reboot, so the exporter's kernel reports "host unreachable". The control closes
only the receiver's socket for the same time; the export then retries and loses nothing.
"""

import ctypes
import os
import socket
import subprocess
import sys
import time

from harness import IpfixDecoder, run_script, start_cluster, stop_process

CLONE_NEWNET = 0x40000000
RECEIVER_ADDRESS = ("10.99.0.2", 4739)
LIBC = ctypes.CDLL(None, use_errno=True)


def run_shell(command, **options):
    subprocess.run(command, shell=True, check=True, **options)


def shows_bug(is_control):
    run_shell("ip link set lo up")
    own_namespace = os.open("/proc/self/ns/net", os.O_RDONLY)
    assert LIBC.unshare(CLONE_NEWNET) == 0
    receiver_namespace = os.open("/proc/self/ns/net", os.O_RDONLY)
    assert LIBC.setns(own_namespace, CLONE_NEWNET) == 0

    def call_on_receiver(function):
        assert LIBC.setns(receiver_namespace, CLONE_NEWNET) == 0
        try:
            return function()
        finally:
            assert LIBC.setns(own_namespace, CLONE_NEWNET) == 0

    def open_socket():
        receiver = socket.socket(type=socket.SOCK_DGRAM)
        receiver.bind(RECEIVER_ADDRESS)
        receiver.settimeout(0.5)
        return receiver

    def receive_until_epoch(epoch):
        """Returns at the first pause of 0.5 s from `epoch` on, so no message is in transit."""
        with call_on_receiver(open_socket) as receiver:
            for _ in range(100_000):
                try:
                    decoder.decode_messages(receiver.recv(65536))
                except TimeoutError:
                    if cluster.get_current_epoch() >= epoch:
                        return

    run_shell(
        f"ip link add sender type veth peer receiver netns /proc/self/fd/{receiver_namespace}"
        " && ip address add 10.99.0.1/24 dev sender && ip link set sender up",
        pass_fds=[receiver_namespace],
    )
    add_address = "ip address add 10.99.0.2/24 dev receiver && ip link set receiver up"
    call_on_receiver(lambda: run_shell(add_address))
    decoder = IpfixDecoder()
    with start_cluster() as cluster:
        first = cluster.first_epoch
        process = cluster.start_client(
            "export",
            "export",
            "--follow",
            "--destination=udp://10.99.0.2:4739",
            "--rate=200",
            "--state-directory",
            cluster.directory / "state",
        )
        receive_until_epoch(first + 3)
        if not is_control:
            call_on_receiver(lambda: run_shell("ip address flush dev receiver"))
            run_shell("ip neighbour flush dev sender")
        time.sleep(20)
        if not is_control:
            call_on_receiver(lambda: run_shell(add_address))
        receive_until_epoch(first + 15)
        print("exit status:", stop_process(process))
        expected_count = sum(
            row["packets"] > 0 for row in cluster.query_flows(first + 4, first + 7)
        )
        start_ms, end_ms = (
            cluster.get_start_seconds(epoch) * 1000 for epoch in (first + 4, first + 8)
        )
        actual_count = sum(start_ms <= row["first_ms"] < end_ms for row in decoder.records)
        assert expected_count > 0 and decoder.records
        print(
            f"flows of four epochs that began after the receiver went down: expected "
            f"{expected_count}, "
            f"actual {actual_count}; warnings: {cluster.read_text('export.err').count('warning')}"
        )
        return actual_count < expected_count / 2


if "IS_IN_NETWORK_NAMESPACE" not in os.environ:
    os.environ["IS_IN_NETWORK_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])
run_script(shows_bug)
