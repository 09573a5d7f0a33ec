"""Reads the testbed's true flows, and classifies their paths with an independent route search."""

import itertools
import json
import math
from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from functools import cache
from pathlib import Path

from .history import Row, Setup
from .prefixes import is_in_prefix
from .scenario import list_link_events, list_routers, read_table

RouterPath = tuple[str, ...]


class Routes:
    """The shortest paths after the first `event_count` link events of a scenario."""

    def __init__(self, scenario: Row, event_count: int) -> None:
        weights = {}
        failed_links = set()
        for row in read_table(scenario["topology"]) + list_link_events(scenario)[:event_count]:
            for link in ((row["source"], row["target"]), (row["target"], row["source"])):
                if "weight" in row:
                    weights[link] = float(row["weight"])
                elif row["kind"] == "link_down":
                    failed_links.add(link)
                else:
                    failed_links.discard(link)
        self._weights = weights | dict.fromkeys(failed_links, math.inf)
        self._edge_routers = list_routers(scenario["demands"])
        routers = list_routers(scenario["topology"])
        self._distances = distances = {
            (source, target): 0
            if source == target
            else self._weights.get((source, target), math.inf)
            for source, target in itertools.product(routers, repeat=2)
        }
        for middle, source, target in itertools.product(routers, repeat=3):
            length = distances[source, middle] + distances[middle, target]
            distances[source, target] = min(distances[source, target], length)

    def begins_path(self, path: RouterPath, egress: str) -> bool:
        length = sum(self._weights[link] for link in itertools.pairwise(path))
        distance = self._distances[path[0], egress]
        return length + self._distances[path[-1], egress] == distance < math.inf

    def is_shortest(self, path: RouterPath) -> bool:
        return all(path) and self.begins_path(path, path[-1])

    def is_planned(self, path: RouterPath) -> bool:
        """A plan covers the shortest paths, and a discard by any router on them."""
        if path[-1] or not all(path[:-1]):
            return self.is_shortest(path)
        return any(self.begins_path(path[:-1], egress) for egress in self._edge_routers)


def read_truth(run_directory: Path, setup: Setup) -> Iterator[Row]:
    """Yields the flows of any run of the scenario, in the times of `setup`."""
    start_us = json.loads((run_directory / "cluster.json").read_text())["start_us"]
    offset_us = setup.get_start_us(setup.first_epoch) - start_us
    with (run_directory / "truth.jsonl").open() as lines:
        for flow in map(json.loads, lines):
            flow["epoch"] += offset_us // setup.epoch_us
            flow["first_us"] += offset_us
            flow["last_us"] += offset_us
            yield flow


def read_true_arrivals(run_directory: Path, setup: Setup) -> list[Row]:
    """Returns the size and times of every flow, its `ingress` router and its `reentries`."""
    return [
        {name: flow[name] for name in ("epoch", "first_us", "last_us", "bytes")}
        | {"ingress": flow["paths"][0][0], "reentries": list_reentry_routers(flow["paths"])}
        for flow in read_truth(run_directory, setup)
    ]


def list_reentry_routers(paths: list[RouterPath]) -> list[str]:
    links = [link for path in paths for link in itertools.pairwise(path)]
    return sorted({router for previous, router in links if not previous})


def read_true_flows(run_directory: Path, scenario: Row, setup: Setup) -> list[Row]:
    """Returns the flows of read_truth that are in the sample prefix.

    Each flow gains `shortest_paths`, those of its paths that were routes at some time of its epoch,
    and `is_planned`, which says that it took no detour or loop and did not re-enter.
    """

    @cache
    def list_routes(epoch: int) -> list[Routes]:
        first_count = bisect_right(setup.link_event_times_us, setup.get_start_us(epoch))
        last_count = bisect_left(setup.link_event_times_us, setup.get_end_us(epoch))
        return [Routes(scenario, count) for count in range(first_count, last_count + 1)]

    flows = [
        row
        for row in read_truth(run_directory, setup)
        if any(is_in_prefix(row[end], setup.sample_prefix) for end in ("src_addr", "dst_addr"))
    ]
    for flow in flows:
        states = list_routes(flow["epoch"])
        paths = flow["paths"]
        flow["shortest_paths"] = [
            path for path in paths if any(routes.is_shortest(path) for routes in states)
        ]
        flow["is_planned"] = all(
            any(routes.is_planned(path) for routes in states) for path in paths
        )
    return flows
