#!/usr/bin/python3
"""X2: while the receiver behind a TCP proxy is down, each retry of the export discards flows.

For 12 s the listener acts as stunnel or HAProxy do without a backend: it accepts, reads and closes.
--control refuses the connections instead.
"""

import socket
import time

from cluster import Cluster, IpfixDecoder, run_main


def shows_bug(is_control):
    with Cluster(
        [("a", "b", 1)], [("a", "b", 300)], 2, 2, 5000
    ) as cluster, socket.socket() as listener:
        cluster.sleep_until(8)
        expected_count = len([row for row in cluster.get_rows("/v1/flows") if row["bytes"]])
        listener.bind(("127.0.0.1", 0))
        listener.settimeout(30)
        cluster.start_client(
            "export",
            "export",
            "--follow",
            "--state-directory",
            cluster.directory / "state",
            "--destination",
            f"tcp://127.0.0.1:{listener.getsockname()[1]}",
        )
        deadline = time.monotonic() + 12
        time.sleep(12 if is_control else 0)
        listener.listen()
        while time.monotonic() < deadline:
            with listener.accept()[0] as connection:
                assert not IpfixDecoder().decode_messages(
                    connection.recv(65536)
                ), "the listener was too slow"
        content = b""
        with listener.accept()[0] as connection:
            connection.settimeout(10)
            try:
                while part := connection.recv(65536):
                    content += part
            except TimeoutError:
                pass
        actual_count = len(IpfixDecoder().decode_messages(content))
        print(
            f"expected {expected_count} flows, actual {actual_count}, "
            f"doubtful files {list(cluster.directory.glob('state/doubtful*'))}"
        )
        return actual_count != expected_count


run_main(shows_bug, __doc__)
