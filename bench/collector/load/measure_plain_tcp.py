"""Time one epoch's upload over plain TCP, as the limit for the real one.

Run it on every host of the table with the same options. Each router host sends an equal part of
--megabytes to each collector host, which discards it and answers one byte.
"""

import argparse
import csv
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BUFFER_BYTES = 1 << 20
CONNECT_LEAD_SECONDS = 3


def receive_rounds(connection: socket.socket, byte_count: int, round_count: int) -> None:
    buffer = bytearray(BUFFER_BYTES)
    with connection:
        for _ in range(round_count):
            remaining_count = byte_count
            while remaining_count > 0:
                if not (received_count := connection.recv_into(buffer)):
                    raise ConnectionError(f"{remaining_count} bytes are missing")
                remaining_count -= received_count
            connection.sendall(b"\0")


def send_rounds(address: tuple[str, int], payload: bytes, starts: list[float]) -> list[float]:
    durations = []
    with socket.create_connection(address) as connection:
        for start in starts:
            time.sleep(max(start - time.time(), 0))
            connection.sendall(payload)
            if not connection.recv(1):
                raise ConnectionError(f"{address} has closed the connection")
            durations.append(time.time() - start)
    return durations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=Path, required=True, help="table of host,site,roles")
    parser.add_argument("--host", required=True, help="this one")
    parser.add_argument("--start-time", type=int, required=True, help="Unix time, 10 s ahead")
    parser.add_argument("--megabytes", type=int, default=700, help="per collector and round")
    parser.add_argument("--connections", type=int, default=4, help="per pair of hosts")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--round-seconds", type=int, default=6)
    parser.add_argument("--port", type=int, default=7999)
    options = parser.parse_args()
    if options.start_time < time.time() + CONNECT_LEAD_SECONDS:
        parser.error(f"--start-time must be over {CONNECT_LEAD_SECONDS} s ahead")
    rows = list(csv.DictReader(options.hosts.read_text().splitlines()))
    collectors = [row["host"] for row in rows if "collector" in row["roles"]]
    connection_count = options.connections * sum("routers" in row["roles"] for row in rows)
    byte_count = options.megabytes * 10**6 // connection_count
    with ThreadPoolExecutor(max(connection_count, len(collectors) * options.connections)) as pool:
        if options.host in collectors:
            with socket.create_server((options.host, options.port), backlog=4096) as listener:
                receivers = [
                    pool.submit(receive_rounds, listener.accept()[0], byte_count, options.rounds)
                    for _ in range(connection_count)
                ]
            for receiver in receivers:
                receiver.result()
            return
        time.sleep(max(options.start_time - CONNECT_LEAD_SECONDS - time.time(), 0))
        starts = [options.start_time + options.round_seconds * n for n in range(options.rounds)]
        payload = bytes(byte_count)
        senders = [
            pool.submit(send_rounds, (host, options.port), payload, starts)
            for host in collectors * options.connections
        ]
        rounds = zip(*(sender.result() for sender in senders))
        print("seconds per round:", *(f"{max(durations):.2f}" for durations in rounds))


if __name__ == "__main__":
    main()
