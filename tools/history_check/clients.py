"""Concurrent API clients that record every request and response, without retries or failover."""

import http.client
import itertools
import json
import random
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

from .history import SAMPLE_CUSTOMER, SERVER_CUSTOMER, TOP_GROUP_COUNT, Operation, Row, Setup
from .history import REVOCATION_DELAY_US
from .prefixes import SERVER_PREFIX, get_customer_prefix, is_in_prefix

REQUEST_TIMEOUT_SECONDS = 30
EVENT_POLL_SECONDS = 0.01
REPORT_POLL_SECONDS = 0.1
ROUNDS_PER_EPOCH = 6
REGISTRATIONS_PER_EPOCH = 2
SEARCHED_ADDRESS_COUNT = 8
VERSION_EPOCH_COUNT = 2000  # Half of them precede the run.
PRE_RUN_EPOCH_COUNT = 200  # A search of a long period starts this early.
MAX_TOTALS_EPOCH_COUNT = 120  # Includes a whole indexed hour.
LATEST_EPOCH_PROBABILITY = 0.6
UNPRUNED_GROUP_COUNT = 1001  # The least `top` for which a collector aggregates every group.
# Each of these aggregations reads a rollup, unless SCAN_FILTER is added, which matches every flow.
ROLLUP_QUERIES = (
    "group_by=epoch,protocol",
    "group_by=protocol,dst_port",
    "group_by=router",
    "group_by=dst_addr&order_by=bytes&top=10",
    "group_by=src_addr&order_by=bytes&top=10",
)
SCAN_FILTER = "filter=packets%20%3C%201000000000000"


def read_clock_us() -> int:
    return time.time_ns() // 1000


class Clients:
    """Each `run_` method is one client's loop, which ends when `stop_event` is set."""

    def __init__(self, cluster: Row, setup: Setup) -> None:
        self.operations: list[Operation] = []
        self.stop_event = threading.Event()
        self._setup = setup
        self._hosts = [urlsplit(url).netloc for url in cluster["api_urls"]]
        self._tls_context = ssl.create_default_context(cafile=cluster["authority_path"])
        self._token = Path(cluster["token_path"]).read_text().strip()
        self._reported_epochs: set[int] = set()
        self._round_ids = itertools.count(1)
        self._customer_indexes = itertools.count()

    def create_connection(self, collector: int) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(
            self._hosts[collector], timeout=REQUEST_TIMEOUT_SECONDS, context=self._tls_context
        )

    def send_request(
        self,
        collector: int,
        kind: str,
        target: str,
        epoch: int = 0,
        body: str | None = None,
        token: str = "",
    ) -> Operation:
        headers = {"Authorization": f"Bearer {token or self._token}", "Content-Type": "text/csv"}
        method = "GET" if body is None else "POST"
        operation = Operation(kind, read_clock_us(), 0, 0, None, epoch, collector)
        operation.request = f"{method} {target} {body or ''}".strip()
        connection = self.create_connection(collector)
        try:
            connection.connect()
            operation.start_us = read_clock_us()
            connection.request(method, target, body, headers)
            response = connection.getresponse()
            content = response.read()
            operation.end_us = read_clock_us()
            operation.status, operation.body = response.status, json.loads(content)
        except (OSError, http.client.HTTPException) as error:
            operation.end_us, operation.body = read_clock_us(), repr(error)
        finally:
            connection.close()
        self.operations.append(operation)
        return operation

    def register_customer(self, collector: int, customer: str, prefix: str) -> bool:
        """The registration applies from the first epoch, so saved totals must be recomputed."""
        start_seconds = self._setup.get_start_us(self._setup.first_epoch) // 10**6
        start_text = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(start_seconds))
        table = f"customer,prefix,from\n{customer},{prefix},{start_text}\n"
        operation = self.send_request(collector, "register", "/v1/customers", body=table)
        operation.argument = customer
        return operation.status == 200

    def read_round(
        self, collector: int, epoch: int, includes_paths: bool, includes_unpruned: bool
    ) -> None:
        """Reads the claims about `epoch`, then its data between two reads of its revision.

        `includes_paths` and `includes_unpruned` enable requests that are costly in large networks.
        """
        round_id = next(self._round_ids)
        prefix = self._setup.sample_prefix

        def read_route(
            kind: str, route: str, parameters: str = "", first: int = epoch
        ) -> Operation:
            target = f"/v1/{route}?epoch={first}{parameters}"
            operation = self.send_request(collector, kind, target, epoch)
            operation.round_id = round_id
            return operation

        read_route("report", "report", "&paths=true" if includes_paths else "")
        read_route("routers", "report/routers")
        read_route("epochs", "epochs")
        flows = read_route("flows", "flows", f"&format=json&address={prefix}")
        read_route("records", "records", f"&format=json&address={prefix}")
        if flows.status == 200 and flows.body["rows"]:
            endpoints = {row[end] for row in flows.body["rows"] for end in ("src_addr", "dst_addr")}
            addresses = sorted(item for item in endpoints if is_in_prefix(item, prefix))
            argument = ",".join(addresses[:SEARCHED_ADDRESS_COUNT])
            read_route("search", "flows", f"&format=json&address={argument}").argument = argument
            # A long period uses the epoch filters and the cached coverage summaries.
            first = self._setup.first_epoch - PRE_RUN_EPOCH_COUNT
            parameters = f"&epoch_count={epoch + 1 - first}&format=json&address={argument}"
            read_route("period_search", "flows", parameters, first)
        read_route("router_totals", "records", "&format=json&group_by=router")
        read_route("total", "flows", f"&format=json&total=true&dst_addr={SERVER_PREFIX}")
        read_route("epoch_total", "flows", "&format=json&total=true")
        first = max(self._setup.first_epoch, epoch - MAX_TOTALS_EPOCH_COUNT + 1)
        parameters = f"&epoch_count={epoch + 1 - first}&format=json&group_by=epoch"
        read_route("period_totals", "flows", parameters, first)
        field = random.choice(("src_addr", "dst_addr"))
        counter = random.choice(("flows", "packets", "bytes"))
        selections = {
            "sample_top": f"top={TOP_GROUP_COUNT}&address={prefix}",
            "top": f"top={TOP_GROUP_COUNT}",
        }
        if includes_unpruned:
            selections["unpruned_top"] = f"top={UNPRUNED_GROUP_COUNT}"
        for kind, selection in selections.items():
            parameters = f"&format=json&group_by={field}&order_by={counter}&{selection}"
            read_route(kind, "flows", parameters).argument = f"{field},{counter}"
        read_route("billing", "billing")
        read_route("epochs", "epochs")

    def read_traffic_views(self, collector: int, epoch: int) -> None:
        """Reads the routes that release 0.6.0 lacks."""
        target = f"/v1/flows?epoch={epoch}&format=json"
        self.send_request(collector, "route_groups", f"{target}&group_by=src_as", epoch)
        target += "&sampled=true&group_by=ingress_router"
        self.send_request(collector, "sampled", target, epoch)

    def read_run_totals(self, collector: int, last_epoch: int) -> None:
        first = self._setup.first_epoch
        target = f"/v1/totals?epoch={first}&epoch_count={last_epoch + 1 - first}&kind=protocols"
        self.send_request(collector, "run_totals", target, last_epoch)

    def read_final_traffic_views(self, collector: int) -> None:
        epochs = self._setup.list_epochs()
        for epoch in epochs:
            self.read_traffic_views(collector, epoch)
        self.read_run_totals(collector, epochs[-1])
        self.send_request(collector, "revision", "/v1/revision")

    def read_each_collector(self, read_collector: Callable[[int], None]) -> None:
        with ThreadPoolExecutor(len(self._hosts)) as pool:
            list(pool.map(read_collector, range(len(self._hosts))))

    def read_registries(self, collector: int) -> None:
        self.send_request(collector, "customers", "/v1/customers")
        period = f"epoch={self._setup.first_epoch - VERSION_EPOCH_COUNT // 2}"
        target = f"/v1/versions?{period}&epoch_count={VERSION_EPOCH_COUNT}"
        self.send_request(collector, "versions", target)

    def read_all_epochs(self, includes_paths: bool) -> None:
        def read_collector(collector: int) -> None:
            for epoch in self._setup.list_epochs():
                self.read_round(collector, epoch, includes_paths, includes_unpruned=True)
            self.read_registries(collector)

        self.read_each_collector(read_collector)

    def read_each_epoch(self, kind: str, route: str, parameters: str = "") -> None:
        for collector in range(len(self._hosts)):
            for epoch in self._setup.list_epochs():
                self.send_request(collector, kind, f"/v1/{route}?epoch={epoch}{parameters}", epoch)

    def read_whole_run(self) -> None:
        setup = self._setup
        target = f"/v1/flows?epoch={setup.first_epoch}&epoch_count={setup.epoch_count}&format=json"
        for query in ROLLUP_QUERIES:
            self.send_request(0, "run_scan", f"{target}&{query}&{SCAN_FILTER}").argument = query
        for collector in range(len(self._hosts)):
            self.send_request(collector, "run_flows", f"{target}&address={setup.sample_prefix}")
            for query in ROLLUP_QUERIES:
                self.send_request(collector, "run_rollup", f"{target}&{query}").argument = query

    @contextmanager
    def start_loops(
        self, is_small_network: bool, *further_loops: Callable[[], None]
    ) -> Iterator[None]:
        """Runs a reader, a writer and a poller for each collector until the context ends."""
        loops = list(further_loops)
        for collector in range(len(self._hosts)):
            loops.append(partial(self.run_reader, collector, is_small_network))
            loops.append(partial(self.run_writer, collector))
            loops.append(partial(self.run_report_poller, collector))
        with ThreadPoolExecutor(len(loops)) as pool:
            tasks = [pool.submit(loop) for loop in loops]
            try:
                yield
            finally:
                self.stop_event.set()
            for task in tasks:
                task.result()

    def run_token_client(self, token: str) -> None:
        """Reads and tries to write with a read-only `token`."""
        self.stop_event.wait(REVOCATION_DELAY_US / 1e6)  # A new token takes effect as late.
        table = "customer,prefix\nread-only,192.0.2.0/24\n"
        while not self._wait_randomly(ROUNDS_PER_EPOCH):
            collector = random.randrange(len(self._hosts))
            self.send_request(collector, "token_read", "/v1/customers", token=token)
            self.send_request(collector, "token_write", "/v1/customers", body=table, token=token)

    def run_reader(self, collector: int, is_small_network: bool) -> None:
        while not self._wait_randomly(ROUNDS_PER_EPOCH):
            if epoch := self._draw_ended_epoch():
                self.read_round(collector, epoch, is_small_network, is_small_network)
            self.read_registries(collector)

    def run_traffic_reader(self, collector: int) -> None:
        while not self._wait_randomly(ROUNDS_PER_EPOCH):
            if epoch := self._draw_ended_epoch():
                self.read_traffic_views(collector, epoch)
                self.read_run_totals(collector, self.get_open_epoch() - 1)
            self.send_request(collector, "live_top", "/v1/top?limit=1")

    def run_writer(self, collector: int) -> None:
        pending = [(SAMPLE_CUSTOMER, self._setup.sample_prefix), (SERVER_CUSTOMER, SERVER_PREFIX)]
        while not self._wait_randomly(REGISTRATIONS_PER_EPOCH):
            pending = [item for item in pending if not self.register_customer(collector, *item)]
            index = next(self._customer_indexes)
            self.register_customer(collector, f"customer{index}", get_customer_prefix(index))
            self.send_request(random.randrange(len(self._hosts)), "customers", "/v1/customers")

    def run_report_poller(self, collector: int) -> None:
        """Polls the open epoch, the last ended one, and any whose report no poller has received."""
        epochs = self._setup.list_epochs()
        while not self.stop_event.wait(REPORT_POLL_SECONDS):
            last_epoch = self.get_open_epoch() - 1
            for epoch in range(epochs.start, min(last_epoch + 2, epochs.stop)):
                if epoch >= last_epoch or epoch not in self._reported_epochs:
                    target = f"/v1/report?epoch={epoch}"
                    if self.send_request(collector, "report", target, epoch).status == 200:
                        self._reported_epochs.add(epoch)
            if last_epoch in epochs:
                self.send_request(collector, "epochs", f"/v1/epochs?epoch={last_epoch}", last_epoch)

    def run_event_reader(self, path: Path) -> None:
        """Records each batch that a router logs as saved. `end_us` follows the acknowledgement."""
        partial_line = ""
        with path.open() as events:
            while not self.stop_event.wait(EVENT_POLL_SECONDS):
                *lines, partial_line = (partial_line + events.read()).split("\n")
                now_us = read_clock_us()
                self.operations.extend(
                    Operation("saved", now_us, now_us, 200, event, event["epoch"])
                    for event in map(json.loads, lines)
                    if event["event"] == "saved"
                )

    def get_open_epoch(self) -> int:
        return min(read_clock_us() // self._setup.epoch_us, self._setup.list_epochs().stop)

    def _draw_ended_epoch(self) -> int | None:
        epochs = range(self._setup.first_epoch, self.get_open_epoch())
        if not epochs:
            return None
        return epochs[-1] if random.random() < LATEST_EPOCH_PROBABILITY else random.choice(epochs)

    def _wait_randomly(self, count_per_epoch: int) -> bool:
        mean_seconds = self._setup.epoch_us / 1e6 / count_per_epoch
        return self.stop_event.wait(random.uniform(0, 2 * mean_seconds))
