"""Evaluates a plan by walking every path of every demand, without any of the product's code."""

import math
from collections import Counter, defaultdict
from itertools import pairwise, product

from graph_files import read_table

HASH_COUNT = 2**32
LOAD_TOLERANCE = 1e-4  # The solver and the range boundaries round.


class Network:
    def __init__(self, links_path):
        self.weights = defaultdict(dict)
        self.distances = defaultdict(lambda: math.inf)
        for first, second, weight in read_table(links_path):
            for source, target in ((first, second), (second, first)):
                self.weights[source][target] = self.distances[source, target] = weight
                self.distances[source, source] = 0
        for middle, source, target in product(self.weights, repeat=3):  # Floyd-Warshall.
            detour = self.distances[source, middle] + self.distances[middle, target]
            self.distances[source, target] = min(self.distances[source, target], detour)

    def list_paths(self, source, target):
        """Yields each shortest path with its share of the pair's flows."""
        if source == target:
            yield [source], 1.0
        next_hops = [
            hop
            for hop, weight in self.weights[source].items()
            if weight + self.distances[hop, target] == self.distances[source, target]
        ]
        for hop in next_hops:
            for path, share in self.list_paths(hop, target):
                yield [source, *path], share / len(next_hops)


def assert_plan_is_valid(plan, directory, budget):
    """No path has a hash twice, no budget is exceeded, and no coverage is overstated."""
    network = Network(directory / "links.csv")
    demands = read_table(directory / "demands.csv")
    owned = {
        (row["previous"], row["router"], row["next"]): row["ranges"] for row in plan["contexts"]
    }
    loads = Counter()
    for source, target, flow_count in demands:
        for path, share in network.list_paths(source, target):
            ranges = []
            for context in zip([None, *path], path, [*path[1:], None]):
                for begin, end in owned.get(context, []):
                    ranges.append((begin, end))
                    loads[context[1]] += flow_count * share * (end - begin) / HASH_COUNT
            assert all(left[1] <= right[0] for left, right in pairwise(sorted(ranges))), path
            coverage = sum(end - begin for begin, end in ranges) / HASH_COUNT
            assert coverage >= plan["min_coverage"] - 1e-9, path
    assert max(loads.values()) <= budget * (1 + LOAD_TOLERANCE)
    total_coverage = loads.total() / sum(flow_count for _, _, flow_count in demands)
    assert math.isclose(total_coverage, plan["total_coverage"], abs_tol=1e-6)
