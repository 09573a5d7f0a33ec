"""Runs `flowstitch watch` and the receivers of its alerts."""

import json
import socket
import subprocess
import threading
import time
import urllib.request
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, HTTPServer

from cluster_support import PROGRAM, wait_until

TIMEOUT_SECONDS = 90


def format_rules(table_name, *tables):
    return "".join(
        f"[[{table_name}]]\n" + "".join(f"{key} = {json.dumps(table[key])}\n" for key in table)
        for table in tables
    )


class Watch:
    """Its runs share the files rules.toml, output and log in `directory`."""

    def __init__(self, config_path, directory):
        self.directory = directory
        self.rules_path = directory / "rules.toml"
        self.command = [PROGRAM, "watch", "--config", config_path, "--rules", self.rules_path]
        self.command += ["--state-directory", directory / "state"]

    @contextmanager
    def run_process(self, *options, expected_status=0):
        with (self.directory / "output").open("ab") as output:
            with (self.directory / "log").open("ab") as log:
                with subprocess.Popen([*self.command, *options], stdout=output, stderr=log) as run:
                    try:
                        yield run
                    finally:
                        run.terminate()
        assert run.returncode == expected_status, (self.directory / "log").read_text()

    def read_alerts(self, **fields):
        lines = (self.directory / "output").read_text().split("\n")[:-1]
        return [alert for alert in map(json.loads, lines) if fields.items() <= alert.items()]

    def wait_for_alerts(self, count, **fields):
        wait_until(lambda: len(self.read_alerts(**fields)) >= count, TIMEOUT_SECONDS)
        return self.read_alerts(**fields)

    def wait_for_log(self, text, count=1):
        path = self.directory / "log"
        wait_until(lambda: path.read_text().count(text) >= count, TIMEOUT_SECONDS)


@contextmanager
def run_webhook(get_status, tls_context=None, has_endless_body=False):
    """Yields its URL and the accepted alerts. `get_status` receives each request's alerts."""
    accepted_alerts = []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            alerts = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["alerts"]
            is_authorized = self.headers["Authorization"] == "Basic dXNlcjpwQHNz"
            status = get_status(alerts) if is_authorized and self.path == "/a%20b?k=1" else 401
            if status in (200, 204):
                accepted_alerts.extend(alerts)
            self.send_response(status)
            self.end_headers()
            with suppress(ConnectionError):
                while has_endless_body:
                    self.wfile.write(b" ")
                    time.sleep(0.01)

        def log_message(self, *arguments):
            pass

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        if tls_context:
            server.socket = tls_context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        scheme = "https" if tls_context else "http"
        yield f"{scheme}://user:p%40ss@127.0.0.1:{server.server_port}/a%20b?k=1", accepted_alerts
        server.shutdown()


@contextmanager
def run_alertmanager(directory):
    """Yields its URL, and a function that lists its active alerts."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    config_path = directory / "alertmanager.yml"
    config_path.write_text("route: {receiver: none}\nreceivers: [{name: none}]\n")
    command = ["prometheus-alertmanager", f"--config.file={config_path}"]
    command += [f"--storage.path={directory / 'alertmanager'}", "--cluster.listen-address="]

    def list_active_alerts():
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            return json.load(opener.open(f"http://{address}/api/v2/alerts"))
        except OSError:
            return None

    with subprocess.Popen([*command, f"--web.listen-address={address}"]) as process:
        try:
            wait_until(lambda: list_active_alerts() is not None, TIMEOUT_SECONDS)
            yield f"http://{address}", list_active_alerts
        finally:
            process.terminate()
