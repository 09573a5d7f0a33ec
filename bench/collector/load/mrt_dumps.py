"""Writes MRT table dumps (RFC 6396), and generates tables with the Internet's proportions."""

import ipaddress
import random
import struct
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace

# The number of address bits, the address and the length.
Prefix = tuple[int, int, int]
# The segment's type and its AS numbers.
Segment = tuple[int, tuple[int, ...]]
AS_SET, AS_SEQUENCE, AS_CONFED_SEQUENCE = 1, 2, 3
PEERS = [("192.0.2.1", 64496), ("192.0.2.2", 64497), ("2001:db8::3", 4_200_000_000)]


@dataclass(frozen=True)
class Route:
    segments: tuple[Segment, ...]
    communities: tuple[tuple[int, ...], ...] = ()  # Each has two parts, or three if it is large.
    peer_index: int = 0
    local_preference: int | None = None
    origin_code: int = 0


def make_route(*path: int) -> Route:
    return Route(((AS_SEQUENCE, path),))


def parse_prefix(text: str) -> Prefix:
    network = ipaddress.ip_network(text)
    return network.max_prefixlen, int(network.network_address), network.prefixlen


def encode_attributes(route: Route, as_format: str = "I") -> bytes:
    path = b"".join(
        struct.pack(f">BB{len(numbers)}{as_format}", kind, len(numbers), *numbers)
        for kind, numbers in route.segments
    )
    attributes = [(1, bytes([route.origin_code])), (2, path)]
    if route.local_preference is not None:
        attributes.append((5, struct.pack(">I", route.local_preference)))
    for kind, layout, size in ((8, ">2H", 2), (32, ">3I", 3)):
        if values := [
            struct.pack(layout, *item) for item in route.communities if len(item) == size
        ]:
            attributes.append((kind, b"".join(values)))
    encoded = b"".join(
        struct.pack(">BBH", 0x50, kind, len(data)) + data for kind, data in attributes
    )
    return struct.pack(">H", len(encoded)) + encoded


def encode_record(time: int, kind: int, subtype: int, content: bytes) -> bytes:
    return struct.pack(">IHHI", time, kind, subtype, len(content)) + content


def encode_records(
    time: int, routes: Iterable[tuple[Prefix, Sequence[Route]]], has_path_ids: bool = False
) -> Iterator[bytes]:
    """The first record is the peer table."""
    content = struct.pack(">IHH", 1, 0, len(PEERS))
    for text, number in PEERS:
        peer = ipaddress.ip_address(text)
        content += struct.pack(">BI", 2 + (peer.version == 6), 1) + peer.packed
        content += struct.pack(">I", number)
    yield encode_record(time, 13, 1, content)
    for sequence, ((bit_count, address, length), entries) in enumerate(routes):
        content = struct.pack(">IB", sequence, length)
        content += address.to_bytes(bit_count // 8)[: (length + 7) // 8]
        content += struct.pack(">H", len(entries))
        for path_id, route in enumerate(entries):
            content += struct.pack(">HI", route.peer_index, time)
            content += struct.pack(">I", path_id) * has_path_ids + encode_attributes(route)
        yield encode_record(time, 13, (2 if bit_count == 32 else 4) + 6 * has_path_ids, content)


def encode_dump(time: int, table: dict[Prefix, Route]) -> bytes:
    return b"".join(encode_records(time, ((prefix, [route]) for prefix, route in table.items())))


def draw_route(generator: random.Random, origin: int) -> Route:
    neighbor = int(20 ** generator.random())
    transit = [int(3000 ** generator.random()) for _ in range(generator.randrange(3))]
    communities = {(neighbor, generator.randrange(40)) for _ in range(generator.randrange(5))}
    return replace(make_route(neighbor, *transit, origin), communities=tuple(sorted(communities)))


def draw_prefix(generator: random.Random) -> Prefix:
    """A fifth is IPv6. Short prefixes cover most addresses, and long ones are most routes."""
    if generator.random() < 0.8:
        length = generator.choices([16, 19, 20, 21, 22, 23, 24], [8, 3, 5, 6, 12, 10, 56])[0]
        return 32, generator.getrandbits(length) << 32 - length, length
    length = generator.choices([18, 32, 40, 44, 48], [30, 10, 8, 8, 44])[0]
    return 128, (1 << length - 3 | generator.getrandbits(length - 3)) << 128 - length, length


def generate_table(generator: random.Random, route_count: int) -> dict[Prefix, Route]:
    """Has one path for every four routes. Prefixes are scattered, unlike real ones."""
    routes = [
        draw_route(generator, generator.randrange(1, 75_000)) for _ in range(route_count // 4)
    ]
    table: dict[Prefix, Route] = {}
    while len(table) < route_count:
        table[draw_prefix(generator)] = generator.choice(routes)
    return table


def change_table(generator: random.Random, table: dict[Prefix, Route], share: float) -> set[Prefix]:
    """Of the changed routes, a tenth is withdrawn and as many are new. Return their prefixes."""
    prefixes = set(generator.sample(list(table), int(len(table) * share)))
    for prefix in sorted(prefixes):
        origin = table[prefix].segments[-1][1][-1]
        if generator.random() < 0.1:
            del table[prefix]
            prefixes.add(prefix := draw_prefix(generator))
        table[prefix] = draw_route(generator, origin)
    return prefixes
