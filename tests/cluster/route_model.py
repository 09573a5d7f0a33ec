"""An independent model of docs/bgp.md: longest-prefix matching in plain dictionaries."""

import ipaddress
import random

from mrt_dumps import AS_SEQUENCE, AS_SET, PEERS, Route

ATTRIBUTES = ("as", "neighbor_as", "prefix", "as_path", "communities")
ROUTE_FIELDS = [f"{end}_{name}" for name in ATTRIBUTES for end in ("src", "dst")]
UNROUTED = (0, 0, "(unrouted)", "(unrouted)", "(unrouted)")


def rank_route(route):
    length = sum(1 if kind == AS_SET else len(numbers) for kind, numbers in route.segments)
    preference = 100 if route.local_preference is None else route.local_preference
    return -preference, length, route.origin_code, route.peer_index


def describe_route(network, route):
    """The values of ATTRIBUTES. The path starts with a sequence."""
    words = [
        "{" + ",".join(map(str, numbers)) + "}" if kind == AS_SET else " ".join(map(str, numbers))
        for kind, numbers in route.segments
    ]
    origin = [item[-1] for kind, item in route.segments if kind != AS_SET or len(item) == 1][-1]
    communities = sorted(set(route.communities), key=lambda parts: (len(parts), parts))
    community_text = " ".join(":".join(map(str, parts)) for parts in communities)
    return origin, route.segments[0][1][0], str(network), " ".join(words), community_text


def make_network(prefix):
    bit_count, address, length = prefix
    return (ipaddress.IPv4Network if bit_count == 32 else ipaddress.IPv6Network)((address, length))


class RouteModel:
    """`values` has the ATTRIBUTES of each network."""

    def __init__(self, values):
        self.values = {
            (network.version, network.prefixlen, int(network.network_address)): item
            for network, item in values.items()
        }
        self.lengths = sorted({key[:2] for key in self.values}, reverse=True)

    @classmethod
    def from_routes(cls, routes):
        networks = {make_network(prefix): min(routes[prefix], key=rank_route) for prefix in routes}
        return cls({network: describe_route(network, networks[network]) for network in networks})

    def find_values(self, text):
        address = ipaddress.ip_address(text)
        for version, length in self.lengths:
            if version != address.version:
                continue
            shift = address.max_prefixlen - length
            if values := self.values.get((version, length, int(address) >> shift << shift)):
                return values
        return UNROUTED


def add_route_fields(flow, model):
    """`model` is None at a time without a table."""
    fields = dict(flow)
    for end in ("src", "dst"):
        values = model.find_values(flow[f"{end}_addr"]) if model else [None] * len(ATTRIBUTES)
        fields |= {f"{end}_{name}": value for name, value in zip(ATTRIBUTES, values)}
    return fields


def draw_routes(generator, addresses):
    """Nested prefixes around `addresses`, with routes of one to three peers."""
    routes = {}
    for address in map(ipaddress.ip_address, addresses):
        lengths = [6, 12, 20, 24, 32] if address.version == 4 else [8, 32, 48, 64, 65, 128]
        shift = address.max_prefixlen - (length := generator.choice(lengths))
        peers = generator.sample(range(len(PEERS)), generator.randint(1, len(PEERS)))
        prefix = address.max_prefixlen, int(address) >> shift << shift, length
        routes[prefix] = [draw_peer_route(generator, peer) for peer in peers]
    return routes


def draw_peer_route(generator: random.Random, peer_index):
    def draw_numbers(min_count, max_count):
        return tuple(generator.sample(range(1, 30), generator.randint(min_count, max_count)))

    segments = [(AS_SEQUENCE, (PEERS[peer_index][1], *draw_numbers(0, 2)))]
    if generator.random() < 0.2:
        segments.append((AS_SET, draw_numbers(1, 3)))
    communities = [(64496, number) for number in draw_numbers(0, 2)]
    communities += generator.choice([[], [], [(65535, 65281)], [(4_200_000_000, 1, 2)]])
    preference = generator.choice([None, None, 0, 100, 200])
    return Route(
        tuple(segments), tuple(communities), peer_index, preference, generator.randrange(3)
    )
